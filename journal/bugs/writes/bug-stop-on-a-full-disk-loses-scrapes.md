# A clean stop on a nearly full disk lost the scrapes that waited in memory

**Found by** reading.

**How it showed.** With under 64 MiB free, scrapes that cannot be stored wait in memory. A stop or an upgrade then lost them, though they take at most 16 MiB.

**Cause.** The last attempt to write them kept the same reserve as any other.

**Fix.** At a stop they may have half of the reserve.

**Test.** `TestScrapesInMemorySurviveAStopOnAFullDisk` in `internal/role/agent/scraper`.

**What remains.** A kill loses them, as does a disk with under 32 MiB free. None of them has been acknowledged to anyone.

**Cost.** The next process may start with only 32 MiB for its log.
