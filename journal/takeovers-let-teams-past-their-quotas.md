# Each change of owner let a team further past its quota (7.7)

**Found by** a model testing quotas: teams crept to 108 series under a quota of 100, over 7 restarts of a raw node.

**Cause.** A new owner learnt of active series only from writes. Series that were quiet, yet had a sample in the last hour, no longer counted, and no limit may refuse them.

**Fix.** Once there are quotas, a new owner counts all series of the sources that were written in the last 10 minutes, from the tail and from blocks.

**Cost.** With quotas, a takeover reads the labels of each such source from blocks once, in the background. That was not measured.

**Left.** Series that arrive before the count ends can pass the quota. A source that has been silent for longer is not counted. A live owner forgets those too, to save memory.

**Test.** `TestANewOwnerCountsQuietSeriesTowardsAQuota` counted 4 of 8 series before.
