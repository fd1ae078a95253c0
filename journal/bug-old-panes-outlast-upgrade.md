# The first release's wrong panes outlasted the upgrade

**Found by** the independent check of the operator's tools.

**How it showed.** A plan was installed between the upgrade of the controllers and that of the engines. With every node upgraded, a median of 1.419 read 721.6, with error 0. Under an older plan, the same lasted until most agents were upgraded.

**Cause.** That release could add native histograms into the wrong buckets. The remedy was to plan again if the plan was old, but a new plan could have been built by old nodes.

**Fix.** An engine ignores saved tiles whose blocks are of version 1. Old agents and aggregators do not answer its calls, so its disk was the only way in. Giving a plan the lowest version of the nodes would have missed an engine that is downgraded and upgraded again, and would still have served the wrong panes meanwhile.

**Test.** `TestFilesOfTheFirstReleaseAreNotHeld`. The script holds.

**Cost.** An upgrade from that release builds summaries twice: once the aggregators are upgraded, mostly by stand-ins, and again under the new plan.

**Not changed.** A sender whose labels the upgrade changes has both series for 5 minutes, from summaries and from raw alike. They are different series, as they would be in Prometheus. The changelog says how to keep the labels.
