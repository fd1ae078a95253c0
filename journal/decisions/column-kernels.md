# Kernels above the leaves

**Problem.** Summaries shrink a query's input, but the Prometheus engine still pays for each series at each step: it
regroups `histogram_quantile`'s buckets by label every step, and parses `le` every time. A 24-hour p99 graph over 500
services took it a second with the data already summed and in memory. The budget for the whole request is 150 ms.

**Options.** `BenchmarkAboveLeaves` in `internal/execution/query` keeps all three, on groups of Zipf's sizes with randomly empty
buckets. One core of an AMD EPYC, on a machine that was busy with other work, so take the ratios more seriously than the times.

| Above the leaves | Prometheus engine | Kernels | Kernels, label work cached |
|---|---|---|---|
| p99, 500 × 12 buckets, instant | 4.5 ms | 1.2 ms | 0.023 ms |
| p99, 1,440 steps | 1,031 ms | 26 ms | 24 ms |
| `100 * a / b`, 500 series, 1,440 steps | 217 ms | 8.1 ms | 7.0 ms |
| `topk(10)` of 500, 1,440 steps | 28 ms | 6.4 ms | 6.2 ms |
| `topk(20)` of 250,000, instant | 108 ms | 0.80 ms | 0.34 ms |

For graphs the loop matters, and for instant queries the labels do. So both stay. Label work is cached on the identity of
a table's series, which the store keeps stable. A table from another engine has new series each time, so they are first
matched by content.

**One operator at a time.** Kernels could have covered whole queries only, leaving any other query to the engine. Then one
`label_replace` around a p99 would cost the whole second again. Instead each operator yields a table, from a kernel or
from the engine, and a kernel declines whatever it would not reproduce: ambiguous matches, malformed `le`, mixed types.
The engine takes only text, so it is handed a stand-in query whose tree is then replaced. That also lets a range be split
while `@ end()` and `step()` keep the meaning of the whole.

**Buckets out of order are not declined.** Rates are extrapolated for each bucket alone, so summed buckets can fall out of
order in ordinary data. Declining would make a graph 40 times slower because of one point. The kernel hands that one
histogram at that one step to Prometheus's `BucketQuantile`, and passes on its notice.

**What was slower than expected.**

- The first quantile loop branched on whether a bucket was empty. That was cheap on smooth test data, and took 42 ms on
  data with empty buckets. Comparing the floats' bits without branches took 24 ms, and catches NaN, absent and negative counts for free.
- `topk` spent its time sorting candidates that later lost: 13 ms. Starting each step with the worst of the previous
  step's winners as the bar halved it. Both earlier forms are in e3a1f57.

**Writing the answer** then took over half of a large request. 720,000 points are 24 MB of JSON.

| 500 series, 1,440 steps, URL to last byte | |
|---|---|
| `strconv`, each step's timestamp formatted once (02da763) | 80 ms |
| Own shortest-float code, and each row gathered before it is formatted | 30 ms |

Between 1e-6 and 2^52 the shortest decimal needs one exact 128-bit product and no large table: 38 ns against 80 ns a
value. A test holds it to `strconv`'s very text. Rounding to fewer digits would be faster still, but a `max` or a `topk`
involves no sum whose order could excuse it. Compression and a cache of label JSON were not built or measured; the
profile put labels at about a twentieth of the time.
