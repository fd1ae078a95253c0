# Summaries kept 0.4.0's rules for pairs after an upgrade (19.1, 19.3)

**Found by** a model testing the operator's tools. A sum of 20 read 4 from summaries, with an error of 0, while the store said 20.
The old generation answered so until the new one was built, and `terrace wait` did not wait for that. If an agent was upgraded late, the new generation did so for good.

**Cause.** The rules for pairs changed, and only the version of plans rose. That makes a new generation, but nothing tied a pane to the release that had evaluated it.

**Fix.** No node takes a pane of another release. The calls that carry panes or answers have new names, so a stand-in serves an old agent's sources.
An engine's checkpoint and an aggregator's archive name the release's version of plans, and their panes are dropped under another. The old generation is thus built again by the new rules.

Having `wait` wait for the new generation was not built. Answers would have been wrong meanwhile, and old nodes under a new controller would still have built it.

**Test.** `TestNoPaneOfTheFourthReleasesRulesForPairsIsServed`, seen to fail while the engine kept its panes.
`TestAnAgentThatIsUpgradedLateBuildsNoPaneByItsOldRules`, seen to fail with the old name of the agent's call.

**Cost.** After the upgrade, queries come from raw until summaries are built again, also in a cluster with no pairs.
