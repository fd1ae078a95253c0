# Writes within the limits got a 413 (7.6, 9.4)

**Found by** models testing the clients. An agent of 128 MiB refused vmagent's block of 100,000 series, and vmagent repeated it for ever.
A default agent refused a collector's default batch of 8,192 histograms, and the collector dropped it.

**Cause.** A request was decoded and written whole, at three times its size in memory. OTLP's translation also counted against the limit of 128 MiB.

**Fix.** A large request that does not fit whole, on the agent or a raw node, is decoded and written in pieces. A first pass checks all pieces against
the limits, so one that is malformed or past a limit still stores nothing. A piece ends between sources, or else between histograms. The first fix cut anywhere, and a model testing it read a torn histogram.

**Rejected.** A 400 would end vmagent's stall by losing the data. Splitting every large request would give up atomic writes where they fit.

**Cost.** Such a request is decoded up to three times. It was not stored atomically, until [the cutting was replaced](large-write-was-read-in-part.md).

**Left.** An agent must hold three times the body, and the decompressed message. With less it still gives a 413.

**Tests.** remotewrite/pieces_test.go, which failed before.
