# Hosts that stayed late sent planned joins to raw

**Found by** the independent check of the fix for [half a write in one value](bug-half-a-write-in-one-value.md), which caused it.

**How it showed.** With 400 hosts steadily 70 s late, a p99 over a summary in parts came from raw in all 53 instant answers, and `sum(x) - sum(x offset 1m)` in 43 of 59. Some took 5 s.

**Cause.** Panes of different times, or parts, are joined only once a round has found them untouched. Such hosts touch the newest panes in every round.
And the danger is real: a pull of 16 parts takes long enough for some host to write between two of them. So no finer check would help.

**Fix.** The rule stays, and plans no longer need it. What a query joins is evaluated from one snapshot.

| Join | Now |
|---|---|
| The buckets of a histogram | Groups are hashed into parts without `le`. |
| The same group of two summaries in parts, as in a ratio or an average | They get the same parts, form a bundle, and each part of both comes from one call. |
| An offset of up to an hour, beside another operand | It gets a summary with the offset in its input, in the same bundle. Earlier panes serve it only if there is no room for that. |
| `x and topk(5, y @ end())` | The ranking only chooses series, so it is treated as the members of a `topk` over parts are. No number comes from both sides. |

`fragment/parts.go` works out whether an expression stays within parts. Labels that a request pins to one value do not count, so a dashboard with one path chosen is served.
The new hash has other part numbers, and is used only by plans of version 2. A node of an earlier release refuses those numbers, so it can never answer with other groups than were meant.

The same run now has all 444 answers from summaries, none over 0.1 s.

**A bug that this caused.** The independent check of this fix found that groups which differ only in `__name__` or `le` now shared a part, though the planner took parts to be even.
`count by (__name__) ({job="j"})` over 12,000 names, and 60 histograms of 200 buckets on a small agent, were admitted, overflowed, and went to raw for good.
A measurement now counts part keys too. A summary with under 16 for each part, or one that groups by the metric's name, hashes whole groups as before. `TestGroupsThatShareAPartKeyAreStillSpread` shows it.

**Not chosen.**

- Snapshots that an agent keeps for a pull. A stand-in has none, and the caches of three tiers are shared by engines with different cursors.
- Having each result say which newer writes it may reflect. It would spare unplanned offsets, but not parts, where the writes do fall in between.
- Hashing by a query's own coarser groups. The planner has no measure of how evenly those would spread.
- Pulling again only the agents that wrote between two parts, until none has. Each pass would leave a small share of the last, but every result would have to name each agent's position,
  through the caches of three tiers, and a stand-in has no position to hold. This was argued, and not built.

**What remains.** These still need raw for the times that late hosts keep touching: a value over groups of different parts, such as an aggregation above a very large summary or a filter with several values;
a short offset that the plan does not have, or that is on a subquery or a pooled quantile; and other uses of `@`. `TestALateHostLeavesAJoinOfPartsOnSummaries` is marked as expected to fail.

**Tests.** Three more cases of `TestNoAnswerShowsHalfAWrite`, which demand that every query is served and none shows half a write, `TestALateHostLeavesAPlannedOffsetOnSummaries` and `TestALateHostLeavesAGraphOfTheTopSeriesOnSummaries`. Each row above has a planted bug. `TestWhichQueriesJoinParts`.

**Cost.** One more summary for each short offset that is joined, and its bundle goes at the pace of the longer reach. The smaller of two summaries in parts may be cut more finely.
