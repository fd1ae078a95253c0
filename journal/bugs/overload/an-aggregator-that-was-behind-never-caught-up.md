# An aggregator that had fallen behind never caught up (30.18)

**Found by** a model that tested 0.5.0 at its limits.

**How it showed.** An aggregator with a shard of 2,400 pods was paused for eight minutes of samples. Every round then failed, since the raw node had no room for a reply of 324 MiB, until the aggregator was restarted.

**Cause.** It asks for all headers since its cursor in one call. That reply grows with the lag, up to some twenty headers for each source, so each failure made the next surer.

**Fix.** A header may stand for any run of a source's records. So a log whose reply would pass 8 MiB now merges each source's headers into one. That needs no change of any caller or of the
protocol, and covers an export and an agent too. Pages would have bounded the reply, but not what the caller gathers.

**Cost.** Such a reply names only each source's last writer, and coarser times, as old headers always have. It still grows with the number of sources, as does a shard's table (30.19).

**Test.** `TestTheHeadersOfALongLagTakeNoMoreThanOneForEachSource`.
