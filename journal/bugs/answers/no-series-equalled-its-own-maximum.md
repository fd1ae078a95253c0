# No series equalled its own maximum (3.4)

**Found by** a model testing answers. `deriv(free[1h]) == on () group_left min(deriv(free[1h]))` had 0 points for 60. So had the same with `stddev by (host)`.

**Cause.** One expression was worked out in two ways. Under an aggregation, the sliding kernels gave their own digits with no limit on the error, which goes by the gauge's level and not by the result. And a deviation within a host was merged from moments at the top of a query, but left to Prometheus's code under `max`.

**Fix.** Every summary that shows single values (min, max, rankings, exact quantiles, deviations) takes Prometheus's very bits. A term of a sum or a sketch keeps the kernel's value only while its error bound is within 1e-9 of it. That also mends `sum(deriv(...))` of large idle gauges, which the new test showed to be wrong. A deviation within a source goes to Prometheus's code wherever it stands.

**Tried.** A limit of 2e-12 for terms made an ordinary `sum(stddev_over_time(x[24h]))` read its whole day again for each pane, because the bound is far above the real error. Prometheus's bits for all terms would do that to every long window. The bound of `double_exponential_smoothing` grew with the window, though old roundings fade, so it now counts only the steps that still weigh.

**What remained** was [13.7, now fixed](bug-rounding-parts-equal-sums.md), which a tester of this fix then met as `max by` against `sum by`, at 1 or 2 of 2,400 points: `x == sum by (all labels) (x)` could fall either way where `x` is a long sum over time that lies on the edge of its twelfth digit.

**Cost.** `min`, `max` and `topk` of these functions now take time in proportion to the window, as single series already did.

**Tests,** seen to fail without the fix: `TestAnExpressionHasTheSameBitsWhereverItStands` and `TestOneHostHasTheLargestDeviation`.
