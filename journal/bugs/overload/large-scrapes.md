# A large scrape passed the ceiling, or kept failing (6.1, 7.5)

**Found by** a model testing the clients. One target of 480,000 series took a default agent to 1,552 MiB of 1,024. One of 300,000 failed
at most scrapes, with nothing in the log.

**Causes.** The outbox wrote with no hold, so decoding, encoding and copying a whole scrape were free. The collector charged each series for
its caches at every scrape, though those already counted as the node's data. Prometheus's loop logs a failed scrape only for debugging.

**Fix.** A large scrape is encoded in pieces, and each write of the outbox has a hold. The receiver [splits a write](../writes/writes-within-the-limits-got-413.md) only if it finds no room. Only new series are charged for caches.
The agent keeps no prepared labels for a large target. It logs each cause of its own for a failed scrape, at most once a minute.

**Result.** With 480,000 series the peak was 890 MiB, and no scrape failed (one run, beside another on four cores).

**What failed.** The first fix put each piece in the spool by itself. A model testing it read half a scrape of 80,000 series, which 0.4.0 stored whole,
and a full spool kept a scrape's last pieces for good, with `up` = 1. Charging a whole scrape three times its size, like a sender's write, let the agent reach 1,307 MiB. It is charged six times.

**Cost.** A query could see the first pieces of a scrape that did not fit whole, [until that was mended](../writes/large-write-was-read-in-part.md). A scrape of over 30,000 series always goes through the receiver's checks; that time was not measured.

**Left.** An agent of 256 MiB has no room for the caches of 130,000 series. It stays under its ceiling, fails most such scrapes, and says why.

**At both limits at once,** with 499,000 series, nearly 128 MiB and an external label, a default agent still failed 4 of 6 scrapes, while it wrote the last. Three things changed:

- A scrape that finds no room during a write waits for that write, for up to 10 s.
- A large scrape keeps only its loop's labels, and adds the external ones as it is encoded.
- The agent's own memory limit was a quarter over what was live up to 10 s before. The heap went from 420 to 660 MB in each scrape, so the collector ran 177 times in 70 s, and writes fell behind. An agent far over its budget is now paced by its ceiling, and may take more of it.

Before these, with the new write in pieces, 2 of 6 scrapes failed. After, none did, and the peak was 897 MiB. Each is one run on a busy machine, and the three were not measured apart.

**Tests.** scraper/pieces_test.go; both failed before. `TestAScrapeWaitsForTheMemoryThatTheLastOnesWriteHolds` and `TestALargeTargetsScrapeDoesNotKeepTheCollectorRunning`.
