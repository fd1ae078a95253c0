# A lost region left every dashboard minutes behind (bug 30.4)

The run on the whole fleet showed it: rounds stood for 100 s, and graphs were 253 s behind. A model that tested the limits then showed it on one machine, where the newest pane was 96 to 99 s behind.

**Cause.** Several aggregators took up each lost shard. Each read every host for its census, and for all classes of windows at one priority, and did so again every two minutes.
Rounds probed the store behind those reads, failed, and moved the shards on.

**Fix.** A shard gets one substitute. Short windows are read first, and long ones once. Rounds wait for no probe. [The decision](../../decisions/a-lost-host-is-read-a-few-times.md) has the numbers and the costs.

**Tests.** `test/faults/simulation/lostregion_test.go` counts the reads, and holds them. `lost_test.go` in the aggregator, `substitutes_test.go` in `pull` and
`TestALostRegionsShardsStayWhereTheEnginesWent` have a test for each cause. The script is in `test/faults/open/testdata/limits/passing`.
