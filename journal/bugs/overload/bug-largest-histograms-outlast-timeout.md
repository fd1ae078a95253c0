# A query of the largest histograms outlasted its timeout

**Known from** the work on [native histograms](../../decisions/native-histograms.md), which left Prometheus's quadratic addition as it was.

**How it showed.** Two samples had 32,768 buckets each, and none in common. One instant query that added or subtracted them took 0.25 to 0.34 s. A graph of their `rate` with 51 steps and a timeout of 2 s was refused after 6.7 s.
With 11,000 steps it would have held a core, and its turn at the store, for over 20 minutes.

**Cause.** The engine looks at its context once for each series, and not between the steps of a function of a range.

**Fix.** The seven such functions that add histograms look at it before each step.

**What remains.** The arithmetic is still quadratic, in the engine's own code. That costs time and no answer, but one step of an aggregation or a join of many such histograms cannot be ended, and can outlast the timeout:
200 of them took 18 s on a busy machine, and the default limit on points admits about 1,500. `TestOneStepOfTheLargestHistogramsStopsAtItsTimeout` is marked as expected to fail. Summaries add the series of a group in linear time.

Padding the operands to one layout was tried, on the library's `Sub` and `Compact`, which the engine calls in that order. These are single runs with 32,768 buckets:

| Operands | `Sub` | `Compact` |
|---|---|---|
| No bucket in common | 59 ms | 0.3 ms |
| The same, padded | 0.6 ms | 0.5 ms |
| One layout, and every other bucket equal | 0.3 ms | 61 ms |

So it mends one case, and leaves the last, which is a counter's usual one. There the cost lies in the result, which nothing outside the engine sees before it is compacted.
Only a second implementation of the operators would avoid it. A lower limit on buckets would refuse what released versions take. So would a limit on how many such series a query reads, since sums of one layout are quick.
Answering at the timeout and leaving the step to run on would free neither its core nor its memory. Those two were argued, and not built.

**Test.** `TestAQueryOfTheLargestHistogramsStopsAtItsTimeout` in `internal/execution/query`.

**Cost.** One more call for each step of those functions.
