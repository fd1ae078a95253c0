# The maximum of one series differed from its sum (13.7)

**Found by** a model testing [the fix of 3.4](no-series-equalled-its-own-maximum.md). For groups of one series,
`max by (device) (f) != sum by (device) (f)` had 1 or 2 of 2,400 points, where `f` was a long `predict_linear`. Prometheus had none.

**Cause.** A maximum has Prometheus's very bits, and a term of a sum has those of a sliding kernel. `==` and `!=` round both sides to 12 digits.
Two values that differ in their last bits can lie on either side of an edge of that rounding. So can any two sums that were added in different orders.

**Fix.** If the rounded sides differ by no more than 2e-11 of their size, the step is left undecided, and Prometheus's engine answers it from the store.

| Other option | Why not |
|---|---|
| Prometheus's bits for every term | Every long window would be read again for each pane, and sums of several series would still meet the edge. |
| Take neighbours to be equal | The store's path would have to do the same, and Prometheus's operators have no hook for it. |

**Test.** `TestASumOfOneForecastEqualsItsMaximum`, in which 4 points of each query were wrong without the fix. The script and its control hold, and so does the script with 400 series.

**Cost.** `==` and `!=` between sums pass over their operands once more. Sums that truly differ by so little are compared from the store. Whole numbers never are.

**What is left.** A comparison that the engine's kernel declines has no such check: one with native histograms, a `fill`, or a join that is ambiguous across steps. No case of that was seen.
