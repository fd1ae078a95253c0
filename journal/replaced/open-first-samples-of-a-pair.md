**Replaced.** This entry is about a mechanism that is gone. Its subject: choosing an HA pair's replica at each write.

# Open: the first samples of a pair's series can be of both replicas

**Found by** runs of real Prometheus servers, whose stored series were compared with each server's own at every second. Over twenty runs had kills and pauses of the servers and the agent, or churn with no fault.
Each kind of difference was traced in at least one instance. Those below remain, besides [a dead leader's half scrape](bug-dead-leader-leaves-half-a-scrape.md) and the one scrape of each replica where a target begins or the lead passes.

| How it shows | Cause | Test, marked as expected to fail |
|---|---|---|
| A replica has just got a target back, and sees a label value that the leader does not. Both values count for up to an interval. | Its sample must be stored, and it knows no older series to end. The agent remembers only series that have just begun or ended. | `TestAStateOfAFirstScrapeEndsTheOneBefore`, and `test/known/clients/real-replicas.py blind` |
| Two new series of a rule have their first values from different replicas. Two new scraped metrics can differ in the same way, for an interval. | Only the parts of a histogram wait for each other. Holding all new series [stalled the pair](bug-rules-of-a-pair-mix-buckets.md). | `TestTheFirstEvaluationOfNewSeriesIsOneReplicas` |
| A rule's label has two values for an evaluation or more. | One replica is over an evaluation ahead, or an alert moves on from `pending`, and only a first sample is cut. Or a server that has restarted or woken evaluates old series, for up to five minutes, and has both values itself. | `TestARulesLabelHasOneValueThoughAReplicaIsAhead` |
| A rule runs three times slower than its target is scraped, and a label that has just changed changes again. It has no value for an evaluation. | A young series takes the scrapes' interval, so the other replica's marker does not wait. The next value is then cut too. | `TestASlowRulesLabelAlwaysHasAValue` |

**Tried** for the last: giving each young recorded series the interval of the others of its name, as buckets have. It still showed in one of three real runs, and seed 180 of `TestRandomPairsKeepThePromises` failed.

**Rejected.** Cutting every sample that the leader lacks. That hides acknowledged samples for good whenever the evidence is wrong, as it [has been](bug-flapping-alert-of-a-pair-is-hidden.md).

The tests are in `internal/role/agent/replicas`.
