**Replaced.** This entry is about a mechanism that is gone. Its subject: choosing an HA pair's replica at each write.

# A new target's first scrape was stored in part, if its group had rules

**Found by** a run of two real Prometheus servers whose targets come and go, with no fault.

**How it showed.** Two counters of one target had samples of different scrapes for an interval, so their ratio was wrong.

**Cause.** A rule's sample lay past the second replica's first scrape, so that scrape fell before the term that it began. Its first part was stored, which should have taken the rest.
But the interval was still 0, and any gap then passed for two intervals, which means that the series has ended.

**Fix.** That case needs a known interval.

**Test.** `TestAFirstScrapeThatARuleHasOvertakenIsStoredWhole` in `internal/role/agent/replicas`.

**Cost.** None.
