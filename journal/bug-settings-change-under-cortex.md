# Cortex dropped acknowledged histograms after a change of its settings

**Found by** reading, and reproduced by the independent check of Cortex: histograms were turned off for 30 s by runtime configuration, and 80 of 110 acknowledged ones were stored.

**Cause.** A kind of sample was read back once for each connection, and every 10 minutes. A runtime setting needs no restart.

**Fix.** Each push with a native histogram, or a sample over an hour old, has one read back before it counts.
So has the first marker on each connection: a repeated sample, which the right store already had, could vouch for a wrong `--raw-write-url`.

**Test.** `TestWhatAStoreDoesNotShowIsNotAcknowledged` in `internal/storage/rawclient`.

**Cost.** One read of one series for each such push. If that read fails, or takes over 2 s, the write still counts, so that a slow read path stops no writes.

**Left.** Another store that is swapped in behind a proxy, with no failed call, is still found only by its missing pulse, and by the stamp within 10 minutes.
