# Each change of owner let a team further past its quota (7.7)

**Found by** a model testing quotas: teams crept to 108 series under a quota of 100, over 7 restarts of a raw node.

**Cause.** A new owner learnt of active series only from writes. Series that were quiet, yet had a sample in the last hour, no longer counted, and no limit may refuse them.

**Fix.** Once there are quotas, a new owner counts all series of the sources that were written in the last 10 minutes, from the tail and from blocks.

**Cost.** With quotas, a takeover reads the labels of each such source from blocks once, in the background. That was not measured.

**Silent sources.** That fix left out sources that had been silent for 10 minutes, which a live owner forgot too. With quotas, both now count a team's series for the whole hour.
So such a source keeps its memory, and its share of the node's limits, for up to 50 minutes longer. `TestASilentSourceCountsTowardsAQuotaForAnHour` shows it.
[The series that arrive during the count](a-restart-multiplied-quotas.md) were another bug.

**Test.** `TestANewOwnerCountsQuietSeriesTowardsAQuota` counted 4 of 8 series before.
