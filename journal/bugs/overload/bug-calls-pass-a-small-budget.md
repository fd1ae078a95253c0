# Evaluations passed a small agent's budget

**Found by** a run of the memory tests, in which an agent with 2 MiB of summary memory reported 4% more.

**Cause.** A call for history could hold 6 MiB, and memos 4 MiB, whatever the budget. Those sizes were chosen for 48 MiB.

**Fix.** Below 48 MiB, a call's share and the memos shrink in proportion. The one call that may grow has at most half of the budget, or what the plan reserved.

**Test.** `TestACallKeepsToASmallBudget` in `internal/execution/evaluate`.

**Cost.** A small agent is asked for history in smaller pieces. Under 12 MiB, a join whose working memory is between half of the budget and 6 MiB is admitted, and then found not to fit, since the planner reserves nothing below 6 MiB.
