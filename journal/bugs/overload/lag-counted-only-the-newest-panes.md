# The metric of lag said 8 s while graphs were 9 minutes behind (30.14)

**Found by** a model testing the limits, while it showed [30.5](repairs-timed-out-and-began-again.md).

**Cause.** `lagOf` went by each summary's newest pane. A graph is as old as its stalest pane, and live lanes keep the newest fresh while older ones wait for a repair.
So `terrace status` looked well, and `TerraceSummariesStale` did not fire. Only `TerraceSummariesNotReady` would have, after 30 minutes.

**Fix.** A summary's lag is that of its stalest pane. Once it has been whole, a hole counts too, from its first pane.
In the script of 30.5 the metric now follows the graph: it said 383 s when that was 382 s behind.

**Not changed.** `/-/ready` still goes by rounds. It tells a load balancer whether another engine would serve better, and an engine with stale panes already passes queries to the fresher holder.
After a backlog, the first engine to end its repairs would otherwise get all the traffic. Each summary's own readiness, in status and in `terrace_engine_summaries_not_ready`, already told.

**Tests.** `TestTheLagCountsOlderPanesThatWaitForARepair` and `TestTheLagCountsPanesThatALiveLaneHasSkipped` fail without the fix.

**Cost.** The alert is critical, and now also fires if a repair takes over three minutes, as after a large import. A hole far back counts by its age, though short graphs are fresh.
