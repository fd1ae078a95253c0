# On a tie, agents evaluated differently from raw

**Found by** the independent check of answers.

**How it showed.** Two counts differed between summaries and raw at all 61 steps, with an error of 0:
`count(deriv(used[1h]) >= on (disk) group_left allowed)` gave 15 for 14, and `count(max without (disk) (rate(probes_total[5m])) >= 0.2)` gave 2 for 5.

**Causes.** The rule for ties takes a value of one series to have the same bits on every path. But an agent used its sliding kernels, which add in another order, unless the summary's own input
had a comparison. Here the comparison was on the engine. In the second query the agent put a selector in the place of `rate(...)` before the rule was applied, so the rule saw no sums and stayed out.

**Fix.** A summary of single series takes Prometheus's own arithmetic wherever a kernel could differ from it. A ranking does too, except for sums whose terms do not cancel, which keep the 12 digits
that it goes by. Each leaf's selector now says what sums it stands for.

**Tests.** `TestSingleSeriesKeepPrometheussDigits` and `TestTheRuleForTiesReachesAboveALeaf` in `internal/execution/evaluate`. The tests of the kernels read their results
through summaries of single series, which would now have bypassed them. They use a sum with one series a group.

**Cost.** In a summary of single series, `deriv`, `predict_linear`, deviations, smoothing and sums of fractions read their whole window for each pane, and keep no memo.
So do all but the sums under a `topk` or `bottomk`. Summed, counted and extreme inputs are as before. The time was not measured.
