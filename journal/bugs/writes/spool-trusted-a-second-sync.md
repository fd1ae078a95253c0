# The scraper's spool trusted a second sync (7.9)

**Found by** a model reading the code. It was not shown on a disk.

**Cause.** After a failed sync, Linux marks the file's pages clean. The spool's next sync then succeeded, and a power cut could lose a waiting scrape.

**Fix.** After a failed sync the scrape is read back, checked, and written to a new file. If that fails, it waits in memory.

**Test.** `TestAScrapeWhoseSyncFailsIsWrittenAgain`, which failed before.

The spool also dropped a scrape at its first read error. It now tries for a minute (`TestAScrapeThatCannotBeReadGetsAMinute`, which failed before).
