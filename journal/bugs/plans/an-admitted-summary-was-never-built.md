# An admitted summary of large histograms was never built or repaired (34.1)

**Found by** a model testing budgets, with the p99 by route of 1,500 native histograms on one host. The history stopped at 60%.

**Cause.** A shard widens each repair to whole windows of 5 minutes, for its archive. One contributor's reply may take 1/64 of the aggregator's budget.
The engine shortened its pulls down to one pane, and the shard widened each again.

**Fix.** If a widened repair is too large, the shard evaluates it again as it was asked for, and widens none of that plan's for 10 minutes.
The limit on one contributor's reply no longer applies to a single block, which two wants on different grids could meet with one pane each.
So the only limits on a pull of one pane are the plan's reservations.

**Test.** `TestAnAdmittedPlanIsBuiltAndRepairedAtAnyBudget`, over kinds, sizes and budgets. Its seed of native histograms fails without the fix, with the same message. Its four seeds of floats passed before too.

**Option not taken.** The planner could split such a summary until five minutes fit. That rests on an estimate, and data grows.

**Cost.** One evaluation in vain for each shard and plan in 10 minutes. Meanwhile that plan's short repairs are not archived, so the next late sample of those minutes calls all of the shard's agents.
