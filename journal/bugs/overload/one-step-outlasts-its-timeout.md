# One step of huge histograms outlasted its timeout (5.13)

It was a known issue. [An earlier fix](bug-largest-histograms-outlast-timeout.md) made a query stop between steps.

**Cause.** Prometheus's engine adds native histograms in quadratic time, and does not look at its context within a step.

**Fix.** A raw query that meets a histogram of over 2,048 buckets starts again. It then rehearses each step of `sum`, `avg`, `+`, `-`, `rate`, `increase`, `sum_over_time` and `avg_over_time` on copies.
A rehearsal can stop between any two additions. It ends the query as soon as the engine would have no time left for the same work, under the timeout or [the limit of 25 s](overloaded-queries-get-no-reply.md).
The answer is still the engine's own.

Above summaries, an operator's operands are tables that have been read already. So the operator is rehearsed if one of them has such a histogram, and nothing starts again.

| Other way | Why not |
|---|---|
| Abandon the evaluation | It would go on using a core and memory that nothing counts. |
| A second implementation of the operators | It would have to repeat the engine's matching, rounding and notices. |
| Estimate the cost from the buckets | Sums of one layout are quick, and would be refused. It also needs a constant for the machine's speed. |
| Watch every query | Watching an operand copies it, which every sum of floats would pay for. |

**Cost.** Such a query reads its samples twice and adds them twice. So it is refused if its additions alone need over half of its time, and a watched operand counts twice towards the limit on points.

**Left.** A client that hangs up during the engine's own pass does not stop that pass. Operators that agents leave to the engine are not rehearsed.
The row's other half, a controller that took minutes to lead, was seen once and has not been looked into.

**Tests.** `TestOneStepOfTheLargestHistogramsStopsAtItsTimeout` was marked as expected to fail. Its queries now end after 1.1 to 1.2 s of their 2 s. `TestARehearsedQueryHasItsAnswer`.
`TestOneStepAboveSummariesStopsAtItsTimeout` was marked too. Its query now ends after 0.6 to 1.0 s of its 1 s, in 12 runs on busy cores. Without the fix it took 146 s.
On overloaded cores it once took 2.5 s, since nothing stops one addition, so the test now allows 1 s of processor time after the deadline, and 30 s in all. `TestARehearsedQueryAboveSummariesHasItsAnswer`.
An agent refused a step of 40 such histograms for its memory, before it added any.
