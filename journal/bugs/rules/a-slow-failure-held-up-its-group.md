# A rule that failed slowly showed as healthy, and held up its group (32.32)

**Found by** a model testing [the fix of 32.2](one-failed-time-lost-anothers-page.md), which caused it. It was never released.

**How it showed.** One rule's reads of raw samples broke off, so each of its queries failed after 30 s of retries.
It showed as healthy for 106 s, and the next rule of its group paged after 105 s. Release 0.5.0 took 75 s.

**Cause.** An evaluation was bounded by a count of queries, which assumed that a failure is quick. It tried a range, the three newest times and the oldest.
That is 150 s once a rule has four open times. A rule's health, and its group's pages, wait for the end.

**Fix.** If the newest time has no outcome, an evaluation that has taken 5 s ends at its second failure. The first such evaluation tries a range and the newest time.
Later ones leave out the range, and try the newest time and then the oldest. They go on from there for as long as times succeed. Untried times stay open.

| Option | Outcome |
|---|---|
| Stop after the range and the newest time, always | Tried. Earlier times are never judged while new ones fail, and a test lost a page. |
| One query in each evaluation, at each end in turn | Argued. It halves the wait, but a rule that has recovered may wait one more evaluation. |
| Run a group's rules side by side | Argued. A rule may read those before it. |

**Tests.** `TestARuleThatFailsSlowlyHoldsUpItsGroupForTwoQueries` counted five queries before the fix. `TestNewTimesThatFailSlowlyLoseNoEarlierPage` fails with the first option.
The tester's script now gives 76 s for both figures, in one run on a busy machine.

**Cost.** One more instant query when a rule recovers. While both ends fail slowly, the times between them wait.

**What is left.** Several rules that fail slowly add up, as in Prometheus. If only earlier times fail, an evaluation still makes more than two slow queries, until it gives those times up.
