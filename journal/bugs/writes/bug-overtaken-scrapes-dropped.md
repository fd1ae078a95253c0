# Scrapes that had been overtaken were dropped after another restart

**Found by** reading, after [the first fix](../../replaced/bug-pair-fix-leaves-gaps.md).

**How it showed.** Scrapes waited on an agent's disk, and it restarted with `honor_labels` changed. The target's new scrapes had another lane, and were stored first. After one more restart the old ones were dropped.

**Cause.** A scrape is checked against the newest stored sample of each series as it is sent. That a later process had stored those was known only in memory.

**Fix.** Before any scrape may overtake, all that wait are checked, and a file's name records how far. No process checks those again. Later scrapes are checked against them too, though they are not stored yet.

**Rejected.** Counting only stored samples up to the last waiting scrape: after a clock was set back, that scrape would be kept and show a false reset.

**Test.** `TestScrapesThatWereOvertakenSurviveAnotherRestart` in `internal/role/agent/scraper`.

**What remains.** If the disk has no room for an empty file, the record is not made. Writes go on, since only they free the disk.

**Cost.** While a lane is set aside, each scrape is decoded once more, and the folder is synced.
