# Status said that the last serving aggregator could be stopped (5.12)

A model testing the operator's tools found it, with status-says-the-last-aggregator-can-be-stopped.py.

**Cause.** Status counted only the shards for which an aggregator is the first choice. A drained one is nobody's, even when all others have died.

**Fix.** It also counts the shards that the aggregator serves in another's place.

**Test.** `TestADrainedAggregatorThatServesAgainStillHasWork`.

**Cost.** A drain shows as done only after the next round.
