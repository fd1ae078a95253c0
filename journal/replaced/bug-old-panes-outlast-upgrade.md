**Replaced.** This entry is about a mechanism that is gone. Its subject: clusters of mixed releases.

# The first release's wrong panes outlasted the upgrade

**Found by** the independent check of the operator's tools.

**How it showed.** A plan was installed between the upgrade of the controllers and that of the engines. With every node upgraded, a median of 1.419 read 721.6, with error 0. Under an older plan, the same lasted until most agents were upgraded.

**Cause.** That release could add native histograms into the wrong buckets. The remedy was to plan again if the plan was old, but a new plan could have been built by old nodes.

**Fix.** An engine ignores saved tiles whose blocks are of version 1. Old agents and aggregators do not answer its calls, so its disk was the only way in. Giving a plan the lowest version of the nodes would have missed an engine that is downgraded and upgraded again, and would still have served the wrong panes meanwhile.

**Test.** `TestFilesOfTheFirstReleaseAreNotHeld`. The script holds.

**Cost.** An upgrade from that release builds summaries twice: once the aggregators are upgraded, mostly by stand-ins, and again under the new plan.

**The second release.** Its panes can be wrong too: a long window may lack [series that ended during a rollout](../bugs/answers/bug-memo-of-coarse-panes.md). They were kept, and the changelog told operators to rebuild.
Plans now have version 2, so the controller does that. Those agents do answer, and a rollout is just what their fault needs, so it waits until none of them does. A plan that is installed earlier gets the old version, and is made again as well.
`TestAPlanOfAMixedFleetIsMadeAgainAfterTheUpgrade` shows it. The cost is one rebuild for each upgrade. Until it ends, that release's panes are served, as they were before the upgrade.

**Nodes that were away.** The independent check of the operator's tools paused the last old agent for 20 s. The fleet passed for upgraded, the agent then built panes of the new plan, and a count of 5 read 1 for good.
An aggregator now asks for panes of a plan of version 2 only from an agent that has stated that version, and stands in for the others. If an old aggregator returns and serves a shard, the controller plans again with the old version,
so that another plan follows its upgrade. `TestAnAgentOfAnEarlierReleaseBuildsNoPaneOfThisOnesPlan` and the test above show both. Such an agent costs a stand-in until it is upgraded, and such an aggregator two rebuilds.

**Not changed.** A sender whose labels the upgrade changes has both series for 5 minutes, from summaries and from raw alike. They are different series, as they would be in Prometheus. The changelog says how to keep the labels.
