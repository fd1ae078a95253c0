# Carrying error bounds through a query

**Problem.** A sketch's quantile is within a known share of the truth, but the answer is what is above it. A difference of
two values that are each within 0.5% can be off by any factor. A comparison or a `topk` turns a small error into a series
that is there or is not. Every answer must state a worst case, and have exactly the right series.

**Options.**

1. *One relative error for each node, worked out from the query alone.* It costs nothing at run time, but it knows no
   values. So it must refuse every subtraction and every comparison, and alerts are comparisons. Not built.
2. *Interval kernels for every operator.* That is a second PromQL engine, with its own ideas about NaN and labels. Not built.
3. *An interval for each point.* Chosen. Binary operators, `abs` and `topk` have interval code, because they are not
   monotone. Every monotone operator is run three times in the Prometheus engine, on the values, the low ends and the high
   ends. That makes bounds for 34 functions and aggregations a list of their names. It triples their cost, on tables that
   are already summaries.

A step that is left open is marked, and only that step comes from raw. The stated error is the worst over the points
returned, so it is usually tighter than the target.

**Traps.**

- Three results that agree do not prove that all between them do. `sqrt` of an interval around zero, or an infinite end,
  may hide a NaN that a later `clamp` or `max` would swallow. Such a point is marked where it arises, not at the end.
- `topk` may swap members whose bounds overlap, but the stated error comes from the members returned. If the one left out
  had the wider bound, a caller would see a swap that the error does not explain. So the member's interval grows to cover
  its rival's. And the licence holds only when the members are shown as they are: under a join, a swap would change other
  series, so the step goes to raw.
- An interval that holds zero has no relative error. Targets are relative, so the step goes to raw, and `absolute` is always 0.

**Evidence.** `TestBoundsHoldTheExactResult` blurs random exact tables, with the truth often at an interval's very end, and
compares 10,200 evaluations with Prometheus on the exact tables. It also fails if most of them are left open.
