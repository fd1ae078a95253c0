Values are now held [only for readers of counters](../../decisions/pairs-grade-short-rounds.md).

# A pair held a gauge's spike, and let a recorded counter fall (3.7)

**Found by** a model testing the clients, and one testing HA pairs. After a leader stopped, 8 of 10 targets showed a spike of one sample in five or more.
A counter that was scraped every 5 minutes, and recorded every 2, showed a false reset.

**Cause.** At a change of replica, any lower value read as the old leader's last for 90 s. The merge does not know a metric's type, and a rule can lag by a whole scrape interval.

**Fix.** In hold.go, a value is not held if its own replica came back down to no less than the heir's value. A counter's reset would go below that.
A recorded series that has risen in the last hour, and never fallen, is held until it next rises, for at most a lookback.
The first form did not ask that it had never fallen. A model that tested it showed a gauge held for 5 minutes in a rolling restart: `TestARecordedGaugeThatFellDuringARestartIsNotHeldForMinutes`.

**Tests.** `TestAChangeOfLeaderDoesNotRepeatAGaugesSpike`, `TestARecordedCounterIsLevelUntilTheHeirsNextScrape` and `TestAgreeingReplicasCountOnce`.

**A second fix, which was undone.** A scraped value was not held if it was below all that the old leader had for 90 s. In the long oracle, on two sets of seeds, no total rose.
But a model that tested it gave each replica an exporter of its own, which refreshed a counter every 3 minutes. At the leader's death that showed a false reset, and an increase of 1,041,515 for 530.
That is worse than the bug, and `TestACachedCounterDoesNotFallAtAChangeOfLeader` now guards against it.

That test's samples are also those of two histories. The leader has 100 and then 200, and its heir 150 and then 250. Of a cached counter, the 150 must be held. Of a gauge that both scrape directly, it must show.
So no merge of samples alone is right about a gauge that is back up within 90 s. That does not excuse one that stays down.

**What is left.** A spike in the very last sample of a replica looks like a counter's rise, and is still held if that sample is shown. An heir's term usually begins minutes before it.
A gauge that falls just as one replica stops, while the other is only just back, is likewise held for 90 s. `TestAGaugeThatFallsAsTheLeaderStopsIsNotHeld` is marked to fail.
An argument that no merge can tell it from a counter that lags did not pass another model's check.

**Cost.** The rule looks ahead in a series. So the writes of the first 90 s of a term always say that they may change the past.
