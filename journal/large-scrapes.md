# A large scrape passed the ceiling, or kept failing (6.1, 7.5)

**Found by** a model testing the clients. One target of 480,000 series took a default agent to 1,552 MiB of 1,024. One of 300,000 failed
at most scrapes, with nothing in the log.

**Causes.** The outbox wrote with no hold, so decoding, encoding and copying a whole scrape were free. The collector charged each series for
its caches at every scrape, though those already counted as the node's data. Prometheus's loop logs a failed scrape only for debugging.

**Fix.** A large scrape enters the spool in pieces, and each write of the outbox has a hold. Only new series are charged for caches.
The agent keeps no prepared labels for a large target. It logs each cause of its own for a failed scrape, at most once a minute.

**Result.** With 480,000 series the peak was 695 MiB, and every scrape succeeded (one run).

**Cost.** A scrape of over 30,000 to 50,000 series is no longer one write, so a query can see its first pieces before the rest, as with any sender of
Remote Write. Pieces end between histograms. Such a scrape always goes through the receiver's checks; that time was not measured.

**Tests.** scraper/pieces_test.go; both failed before.
