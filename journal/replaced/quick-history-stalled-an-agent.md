**Replaced.** This entry is about a mechanism that is gone. Its subject: markers, claims and direct writes.

# One request of quick history for a shared host stopped its agent

**Found by** the independent check of the fix for dense series on Cortex, which caused it.

**How it showed.** A host that two agents write sent 12,000 series of 10 samples, 100 ms apart and 3 hours old. The batch timed out and stayed in doubt, and every host of that agent got 503, still after 100 s.

**Cause.** The agent asked Cortex how many samples each such series had, with one read for each series and block, inside its one writer. Each retry began again.

**Fix.** The series of a block are read together, 200 to a selector. The same request then got its 204 after 1.3 s, and the other host's slowest write took 0.9 s.

**Test.** `TestQuickHistoryOfASharedSourceIsNotReadSeriesBySeries`, which counted 1,001 reads without the fix.

**Cost.** One read can now bring up to 200 dense series. One that Cortex finds too large is halved.
