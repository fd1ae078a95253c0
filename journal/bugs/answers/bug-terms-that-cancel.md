# A sum whose terms cancel fell differently from summaries and from raw

**Found by** the authors of the [rule for ties](../../decisions/sums-on-a-tie.md), who listed what it does not reach.

**How it showed.** Over 181 steps of 12 gauges with one decimal, summaries and raw differed at 3 points of `avg by (term) (x) * 100 != 0`, at 4 of `1 / sum(x)`,
and at 8 of `increase(sum(x)[30s:15s])`. A percentage made of `a - b`, with equal sums of different groupings, was above 0 at 23 steps on one path only.

**Cause.** The rule allows for an error that is small beside the sum. Where terms cancel, it is small only beside the terms, and no pane said how large those were.
Nor could an engine tell an exact sum from a rounded one, so two equal neighbours might hide a fall that raw sees.

**Fix.** A pane of sums carries three facts about its terms, over all its groups: the size of the negative ones, whether any was a fraction, and whether any total came to zero on the way.

- If a query has a jump above sums with negative fractional terms, the engine evaluates it a second time with each sum as an interval. The code that carries a sketch's bounds then finds the open steps, which come from raw.
- `rate` of a subquery goes to raw at equal neighbours too, unless the terms were whole.

**Not chosen.**

- The magnitudes of each group: twice the bytes for every sum. Those of the whole pane are a looser bound, and cost a rate nothing.
- Without the third fact, an idle group's zero looks like a cancelled one, and `> 0` is raw at every step.
- Intervals for all sums. They would catch `a - b` in any form, but two sums of the same terms are then never surely equal, and every error ratio with no errors would be raw.
- Snapping a small sum to zero on every path. Raw would need a second aggregation, and would differ from Prometheus more often.

Sums that cancel each other have [a rule of their own](bug-difference-was-rounded.md).

**Test.** `TestTermsThatCancelFallTheSameWayOnEveryPath` in `internal/planning/planner`.

**Cost.** Flags in block version 4, and 4 bytes for a pane with negative terms. One more comparison for each term, in agents and in merges. Such queries are evaluated twice, and their open steps need raw.
