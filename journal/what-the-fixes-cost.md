# What the fixes of 0.4.0's bugs cost

3b452cf and 4522fdfd ran in turn, three times each, on an idle machine of 32 cores (AMD EPYC), with `-benchtime 1s`.
Each figure is milliseconds for an operation: the median, and then the range.

| Benchmark | 3b452cf | 4522fdfd |
|---|---|---|
| role/agent, `Write/scrape` | 2.53 (2.25 to 2.57) | 2.15 (2.06 to 2.33) |
| `Write/shards` | 0.148 (0.133 to 0.150) | 0.136 (0.133 to 0.137) |
| serve/api, `Dashboard/p99/1440` | 72 (71 to 76) | 74 (67 to 76) |
| `Dashboard/rate/1440` | 43 (35 to 44) | 38 (33 to 38) |
| execution/evaluate, `Windows/…/24h/live`: `rate` | 24 (24 to 25) | 25 (25 to 27) |
| `stddev_over_time` | 58 (55 to 58) | 59 (58 to 61) |
| `predict_linear` | 54 (54 to 57) | 56 (55 to 59) |
| `deriv` | 56 (55 to 58) | **615** (597 to 636) |

A sum of a day's `deriv` takes eleven times as long. That is the price of [3.4](no-series-equalled-its-own-maximum.md): a slope near zero is made again from all its samples.
[Reads of HA pairs](handover-by-series.md) cost more too, and were measured apart.

Not measured yet: dashboards' p99 under faults, acknowledgements on a real bucket, and a whole agent's processor time.
