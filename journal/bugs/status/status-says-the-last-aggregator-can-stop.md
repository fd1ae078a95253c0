# Status said that the last serving aggregator could be stopped (5.12)

A model testing the operator's tools found it, with status-says-the-last-aggregator-can-be-stopped.py.

**Cause.** Status counted only the shards for which an aggregator is the first choice. A drained one is nobody's, even when all others have died.

**Fix.** It also counts the shards that the aggregator serves in another's place.

**Test.** `TestADrainedAggregatorThatServesAgainStillHasWork`.

**Cost.** A drain shows as done only after the next round.

**It came back.** The script failed 3 of 4 runs, since that count rests on the drained node's last report, which names no shard until the engines have turned to it.
We did not trace those runs, but a test whose node reports no shard fails alike. Status now goes by the catalog: while only drained aggregators are up, each has all shards.
`TestADrainedAggregatorIsNeededOnceAllOthersAreDown` failed before that, and the script then passed 4 of 4 runs. A death in the last 10 s is not yet known.
