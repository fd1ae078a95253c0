# A query of the largest histograms outlasted its timeout

**Known from** the work on [native histograms](native-histograms.md), which left Prometheus's quadratic addition as it was.

**How it showed.** Two samples had 32,768 buckets each, and none in common. One instant query that added or subtracted them took 0.25 to 0.34 s. A graph of their `rate` with 51 steps and a timeout of 2 s was refused after 6.7 s.
With 11,000 steps it would have held a core, and its turn at the store, for over 20 minutes.

**Cause.** The engine looks at its context once for each series, and not between the steps of a function of a range.

**Fix.** The seven such functions that add histograms look at it before each step.

**What remains.** The addition is still quadratic, in the engine's own code. That costs time and no answer. Padding the samples to one layout would move the cost to its `Compact`, and a lower limit on buckets would refuse what released versions take.
Summaries add the series of a group in linear time.

**Test.** `TestAQueryOfTheLargestHistogramsStopsAtItsTimeout` in `internal/execution/query`.

**Cost.** One more call for each step of those functions.
