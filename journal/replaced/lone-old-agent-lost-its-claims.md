**Replaced.** This entry is about a mechanism that is gone. Its subject: clusters of mixed releases.

# After a restore, summaries lagged an old agent that had joined an upgraded fleet

**Found by** a search for races in the [reclaiming of old agents' sources](old-agent-kept-a-lost-plan.md), on real processes.

**How it showed.** An agent of 3e0808c joined after a backup, in a fleet whose other agent was upgraded. The store and the catalog were restored. Summaries then gave 7 and 9 where raw had 14, with no warning.

**Cause.** The restored catalog did not know that agent. It took unknown members for old ones only if it had some old one itself.

**Fix.** A roster marks its old members, and an aggregator passes that on with their claims. The same run then had 46 answers from summaries, all as in raw. The rosters of an upgraded fleet are unchanged.

Making the claims of every unknown member again was rejected by reading. The former member of a moved agent would pass for an old one, whose receipt never counts as whole, so answers would warn for good.

No race showed in five other runs, of 25 answers each: a plain restore, the aggregator paused through it, the agent upgraded meanwhile, another agent writing the host first, and four kills of the controller.

**Tests.** `TestTheLostClaimsOfTheOnlyOldAgentAreMadeAgainThoughItJoinedSinceTheBackup` in the controller's `rules`, and `TestTheControllerIsToldWhichClaimsWereOfAnEarlierRelease` in `internal/role/aggregator`.

**Cost.** One optional field in rosters.
