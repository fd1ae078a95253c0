**Replaced.** This entry is about a mechanism that is gone. Its subject: choosing an HA pair's replica at each write.

# A scrape out of turn, just after a restart, had both replicas stored

**Found by** two real servers that were paused in turn while their agent was killed: `test/known/clients/real-replicas.py restart`, in 6 of 6 runs.

**How it showed.** A target had both replicas' scrapes, each whole, for about half a minute.

**Cause.** A Prometheus that was paused scrapes at once, and then on time. A steady series ignores one short gap, but after a restart none is steady. So the interval seemed to be 1.7 s for 5, and no sample stood for another.

The independent check of the fixes for HA pairs found the same with no restart, for a series that began during the pause: `sum_over_time` read 95 and 104 for 80, and reads 80 now.

**Fix.** A target remembers the interval of its `up`, which a new process reads from the store. A series keeps to that until two gaps in a row say otherwise.

**Test.** `TestAScrapeOutOfTurnAfterARestartAddsNoOthers` in `internal/role/agent/replicas`.

**Cost.** If the interval is shortened just then, one more sample is judged by the old one.
