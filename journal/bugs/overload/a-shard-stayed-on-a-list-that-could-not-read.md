# A shard stayed on a list of aggregators that could not read (30.24)

**Found by** a model that tested [the fix of 30.4](../../decisions/a-lost-host-is-read-a-few-times.md). Release 0.5.0 does not have it.
All four aggregators of a shard's list got the store's headers and no samples, and an agent was dead. All summaries stood still, beside a sound aggregator.

**Cause.** A round no longer fails for lack of reads. A trial moves the shard instead, and was offered only to the shard's own list.

**Fix.** The trial is offered to the same aggregators as a round: the list, and then others.

**Test.** `TestAShardLeavesItsListIfNoneOfThatCanRead` failed before the fix. The finder's script then passed once, with the newest pane at most 20 s old.

**Cost.** While no aggregator can read, two more are tried for each such shard.

**What is left.** An engine of 0.5.0 makes no such trial. During a roll its summaries stand still while a new aggregator cannot read, and must stand in for an agent.
