# An export gave up sound samples (35.1)

**Found by** a model that tested 0.5.0's export against real receivers.

| Trigger | On 0.5.0 | Now |
|---|---|---|
| `kill -9` during a backlog, to a default Prometheus | 1,596 to 2,352 of 60,000 samples lost | All 60,000, in 111 requests |
| A gateway answers 400 to 60% of requests for 40 s | 222 to 319 of 30,000 lost | All 30,000 |
| A gateway takes only probes for 30 s | 0 of 400 arrive | All 400 |
| Cortex refuses all for 40 s, and answers 202 for a pair's follower | 90 to 100 of 270 arrive | All 270 |
| Every series begins with refused samples, 600 of them for good | 826 of 2,640 sound samples arrive | None is lost, and none arrives: the export waits for its operator |
| Cortex finds most of a backlog too old, and refuses probes | 23 of 295 lost | The same wait |

The last column is of one run each. The last two scripts expected the export to find its own way, which cannot be told from the end of an outage.

**Cause.** Refused samples had to leave a small outbox, so the export judged from counts of refusals and from witnesses that a refusal would last. Each trigger fooled that judge.

**Fix.** [The export keeps its debts](../../decisions/an-export-keeps-its-debts.md), and has no judge. That entry has the costs.

**Tests.** `TestNoSampleIsForgottenWhateverTheReceiverDoes`, `TestARefusalOfUnderFiveMinutesCostsAnOrderedReceiverNothing`, `TestARefusalOfEverythingCostsAnOrderedReceiverNothing`,
`TestBadSamplesCostNoOtherAndDelayOnlyTheirSeries` and `TestABacklogThatIsTooOldWaitsForTheOperator`.
