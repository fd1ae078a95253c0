**Replaced.** This entry is about a mechanism that is gone. Its subject: clusters of mixed releases.

# An agent of an earlier release answered a new generation with a lost one's query

**Found by** the independent check of the operator's tools.

**How it showed.** One agent still ran 3e0808c when the store and the catalog were restored. `sum(errors)` was 2 in the store, and 8 and then 1,001 from summaries, with an error of 0.

**Cause.** A restored catalog gives generation numbers out again, and [each node finds that out](bug-restored-catalog.md) from its own place in the catalog's history. An old agent has none.
It kept the lost plan of that number, and an aggregator sent a plan only to an agent that said it lacked one.

**Fix.** An aggregator sends an old agent each plan before it first asks for its panes. That replaces the plan of that number.

Skipping numbers after a restore was rejected. It needs some node to notice the restore first, and a cluster that is only copied would get ten-digit generations.

**The same mistake with claims.** An old agent also wrote on under claims that it had made since the backup. Its hosts passed for direct sources, and summaries lagged for good: 18 for 32.
Nothing makes such an agent claim again, so aggregators now hand over the claims of the rosters that they drop, and the controller makes those of old agents again. A fleet with no old agent is left to claim by itself.

**Tests.** `TestAnAgentOfAnEarlierReleaseIsSentEachPlanUnasked` and `TestTheClaimsOfALostHistoryAreKeptForTheController` in `internal/role/aggregator`, and `TestTheLostClaimsOfAgentsOfAnEarlierReleaseAreMadeAgain` in the controller's `rules`.
`TestARecalledClaimIsMadeAgainOnlyForAnAgentOfAnEarlierRelease` shows that the controller applies that rule.

**Cost.** One more call to each old agent for each generation, and whenever its sources or its aggregator change.

**What remains.** If the aggregators have lost their disks too, nobody knows those claims until that agent restarts. `test/known/nodes/old-agent-writes-under-a-lost-claim.py` shows it, and is expected to fail.
