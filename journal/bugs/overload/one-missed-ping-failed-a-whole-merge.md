# One missed ping failed a whole merge of history

**Found by** the run on the whole fleet, where roots failed 15 to 41 times for each engine. A model that reviewed the code found the rest.

**Cause.** A merger asked each shard once, and a stamp named only one aggregator. Any failure, move or lack of room failed the merge, and then its root's, and then every slice of the pull.
Each further way of merging had all the other shards send their parts again.

**Fix.** The node that calls a shard keeps its sum and asks again. Slices wait for room before they begin, and land apart. Another way is tried only if every shard answers the engine.
A round that the store has sent away tries no other aggregator. [The decision](../../decisions/fail-by-the-shard.md) has the options, the counts and the costs.

**Tests.** `TestNoFailureCostsMoreThanOneShardsPartOfASlice`, `TestSlicesWaitForRoomAtRootsAndMergers` and `TestASecondHolderTakesTheSameMerge` fail on the earlier code.
These fail with their part of the fix taken out: `TestASliceThatFailsSparesTheOthers`, `TestOnlyTheSliceThatFailedIsPulledAgain`, `TestAShardThatNoneCanReachHasNoOtherSendItsPartTwice`,
`TestOnlyTheFirstSlicesWaitForALinkThatStaysCut`, `TestNoMergeOutlastsTheLossOfARecordThatItHas` and `TestARoundThatTheStoreSendsAwayTriesNoOtherAggregator`.

**Still open.** A merger that dies takes its sums with it, so each of its slices costs its region's parts again. Summaries that engines fold land only as a whole pull.
