# One time, or one series, decided another's mend (32.1, 32.3, 32.4)

**Found by** three models that tested release 0.5.0.

**How it showed.** With a join that was ambiguous for one scrape, a mend whose range query took 11 s withdrew 10 of 10 right points.
While a quota refused one series, 11 of 11 points of another stayed wrong. So did all points before a time at which `topk(scalar(k), x)` failed.
With no fault at all, mends gave rules with `step()` or `end()` other values than Prometheus's.

**Cause.** A batch's outcome was taken for that of each of its times. A range that failed slowly was not halved, and three texts of errors counted as Prometheus's own failure.
A task succeeded or failed whole, and a rule left the turn at its first failure. Every expression was evaluated as a range.

**Fix.** [Each time gets the outcome of its own instant query](../../decisions/each-time-has-its-own-outcome.md).

**The same mistake elsewhere.** An instant query from summaries evaluates the last pane before its time, and returned that pane's failure as its own. It now goes on to raw.
A query that failed in an unmended gap was not checked for the gap, and the Prometheus engine drops its warnings when it fails. A ruler's is now refused for the gap.

**What fresh seeds found afterwards.** 8 of 45 failed. An alerting rule that kept failing closed no times, and so held back its whole group's `ALERTS` for an hour.
A rule whose mends filled each turn starved the later rules of its group, which now go first in the next. A mend of `ALERTS` put markers at the next time, though the rule failed there.
Two causes were the test's. Its failing queries never stopped, and its Prometheus does not end the series of a renamed group.

**Tests.** `TestHinderedMendsEqualPrometheusOnTheFinalSamples` draws awkward expressions, slow ranges, a limit on steps, failing queries and a quota. It failed 10 of 10 seeds before the fix.
`outcomes_test.go` has a story for each case, and `undefined_test.go` in `internal/execution/query` has the typed error.

**Cost.** A rule that may not be a range takes one query for each time. A series that a limit has refused is not filled in later.
