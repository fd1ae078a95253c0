# Groups ran at past times, or on the wrong engine (4.8, 4.11 to 4.13)

Since 0.5.0 a time may be evaluated again, by [mends of recorded points](../../decisions/drafts-of-recorded-points.md).

**Found by** a model testing rules, and one testing hand-written files.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A longer interval or offset, or a new hourly group, paged for what had ended. | Any time but the last was evaluated. | Only a later one is, and none that fell due before the install. | `TestNoGroupIsEvaluatedForThePast` |
| A takeover gave `topk(1)` two members. | The new engine evaluated the last time again. | Engines say until when they have run their groups, and keep that on disk. | `TestATakeoverAddsNothingToARecordedTime` |
| An engine with old rules took groups that it lacked. | With no controller, all engines ranked alike. | Those with the newest install then go first. | `TestAnEngineWithOldRulesGetsNoGroups` |
| An engine that was cut off from Alertmanager kept its groups. | Delivery was no part of its rank. | It is, and the engine probes with an empty list. | `TestAnEngineThatCannotDeliverLeavesItsGroups` |
| `keep_firing_for` never ended in a slow group. | Each missed evaluation replaced the state by the store's. | Only newer samples change it. | `TestKeepFiringForEndsInAGroupThatMissesEvaluations` |
| A store in a crash loop stopped all rules, unsaid. | Each answer ended the finding. | A second outage before rules have run keeps it. It fires once they have rested for a minute: a `for` was lost whenever the group moved. | `TestAStoreThatKeepsFailingPages` |
| A rule whose values were all thrown away was healthy. | Every clash was taken for another engine's write. | One within a group, or three in a row, fails the rule. | `TestARuleWhoseValuesAreThrownAwayFails` |

A claim in the store for each group and time would give exactly one recorder. It was set aside for its extra write and series.

**Cost.** A new group first runs up to an interval after its install, as in Prometheus. An engine that dies during an evaluation loses it.

**Left.** Engines that cannot reach each other both record. An engine that reaches only Alertmanager repeats alerts that another has resolved: it cannot tell that from the loss of the store and all its peers.
