# A filter showed a rounded difference, and sums that cancelled each other went by the last digit

**Found by** the independent checks of the fixes for [terms that cancel](bug-terms-that-cancel.md).

**How it showed.** `avg(end) - avg(start) > 0` over timestamps gave 0.0100 for 0.0024, from raw too, as in 3e0808c.
And `sum(sum by (g) (a) - sum by (g) (b)) != 0`, `delta(sum(x)[2m:1m]) != 0` and `ceil(a - b)` had a series of 1e-16, or a 1, on one path only.

**Cause.** To make equal sums give zero, both sides were rounded to 12 digits. That changes every difference, so it could be used only where it did least harm.

**What failed.** Rounding further down, below aggregations and subqueries, spread the wrong values to `max(a - b) > 0`. It was undone.

**Fix.** Nothing is rounded. Below any operator with a jump, a difference of sums is Prometheus's own, unless it is under 2^-46 of the sums: then it is zero (`dialect/remainder.go`).
Deviations and deltas make such values equal in the same way. Where what is left is not zero, the engine evaluates the query again with each inexact sum as an interval, and the open steps come from raw.

The Prometheus engine has no hook in its operators. So each operand is replaced by a ticket, the engine matches and subtracts those, and the result names both floats.
Matching, fill values, notices and errors thus stay the engine's.

Beside 3e0808c on real processes, `total - good - bad != 0` and `total - good == bad` then came partly from raw, since the worst case of the sums' rounding is large beside a few errors.
So operands that the rule finds equal are not doubted again. The independent check of the fix found the same for a ratio less an equal ratio, and that a subquery
turned a lack of bounds into a raw answer. Unless terms are negative, a second evaluation that fails now leaves the first one's answer.

That left `a - b == 0.1` to the last digit, which the independent check of the fix showed: 9 of 204 points differed between the paths. A comparison with a constant other than zero
now doubts its ties too, and those steps come from raw (`TestADifferenceThatTiesWithAThresholdFallsTheSameWayOnEveryPath`). Doubting every tie was tried again, and again sent `total - good == bad` to raw.
So did doubting all ties of a query that has a threshold anywhere, as in `total - good != bad and total > 1`, which the independent check of that fix found (`TestAGuardLeavesSidesThatAreEqualOnSummaries`).

**Not chosen.** Leaving raw without any rule, and sending every near-zero to it. Two equal sums of fractions are the normal state of an alert such as `total - good > 0`.
Summaries cannot tell them from sums that differ in Prometheus's last digit, so that alert would be raw at every step, and a large fleet would refuse it.
Of a raw answer with no rule, equal operands on summaries, and one answer on both paths, only two can be had. The zero is what Prometheus gives for sums 1.4e-14 away.

**What remains.** A difference that is not zero and ties with a threshold far below its sums still goes by the last digit if the query has `%`, `^` or an operator that carries no bounds,
or reads over 100,000 points of summaries. The independent check found a graph of 4,000 groups 5 to 8 times slower without that limit.
Against another series, a whole number or its own last value, it can also tie from summaries and not from raw, if it is under about 1e-4 of its sums.
Either answer is Prometheus's for some order of the terms, which is the definition of exact. Refusing those would make `delta(sum(x)[5m:1m]) - 1 > 0` raw for good.
`TestADifferenceWithoutBoundsFallsTheSameWayOnEveryPath`, `TestADifferenceThatTiesWithASeriesFallsTheSameWayOnEveryPath` and `TestADifferenceThatStaysTheSameChangesAsOftenOnEveryPath` are marked as expected to fail.

**Tests.** `TestAFilterShowsTheDifferenceThatItIsGiven`, `TestAFilterOfSumsThatCancelFallsTheSameWayOnEveryPath`, `TestWhatIsLeftOfSumsThatCancelFallsTheSameWayOnEveryPath` and
`TestADifferenceThatTheLastDigitDecidesComesFromRaw` in `internal/planning/planner`. `TestARemainderIsPrometheussDifference` holds all other differences to the plain engine, bit for bit.

**Cost.** Below that size, such a query over sums of fractions is evaluated twice from summaries, the second time with bounds. From raw, each difference takes three more passes over its points, and 16 bytes for each. Raw was not timed.
With the limit, a filter on a difference of 4,000 groups took 142 ms for 6 hours and 264 ms for a day at 1m, against 136 and 176 ms before the fix. Those are medians of five, in one run each on 4 shared cores.
