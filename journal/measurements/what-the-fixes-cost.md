# What the fixes of 0.4.0's bugs cost

## A fleet under faults

3b452cf (before the fixes) and a514850a ran in turn, three times each, on a virtual machine of 32 cores (AMD EPYC) and 128 GiB that ran nothing else.

```sh
go build -o bin/ ./cmd/...
bin/terrace-fleet run --seed 7421 --hosts 100 --history 30m --duration 90s --rate 50 --aggregators 3 \
  --fault 20s:stop:agent:1 --fault 30s:kill:aggregator
```

No run failed. In each, all 4,443 answers were right, and the audit found no acknowledged sample lost or changed.
Cores are the sum over a role's processes. MiB are a process's private memory, on average.
The last column says whether the new median is inside the range of the old runs and, if not, how the medians differ.

| Figure | Runs of 3b452cf | Median | Runs of a514850a | Median | Old range |
|---|---|---|---|---|---|
| Dashboard p50, ms | 1.6, 1.7, 1.7 | 1.7 | 1.8, 1.7, 1.9 | 1.8 | **outside**, +6% |
| Dashboard p99, ms | 3.2, 3.9, 3.7 | 3.7 | 3.9, 4.2, 3.8 | 3.9 | inside |
| Slowest query, ms | 9.4, 10.8, 14.6 | 10.8 | 11.9, 7.6, 36.4 | 11.9 | inside |
| Acknowledgement p50, ms | 6, 7, 7 | 7 | 7, 6, 8 | 7 | inside |
| Acknowledgement p99, ms | 15, 26, 26 | 26 | 26, 26, 30 | 26 | inside |
| Slowest acknowledgement, ms | 28, 29, 31 | 29 | 70, 36, 114 | 70 | **outside**, +141% |
| 100 agents, cores | 0.085, 0.094, 0.090 | 0.090 | 0.102, 0.104, 0.101 | 0.102 | **outside**, +13% |
| 3 aggregators, cores | 0.056, 0.057, 0.062 | 0.057 | 0.068, 0.075, 0.083 | 0.075 | **outside**, +32% |
| 3 controllers, cores | 0.040, 0.046, 0.046 | 0.046 | 0.047, 0.035, 0.056 | 0.047 | **outside**, +2% |
| 2 engines, cores | 0.068, 0.073, 0.074 | 0.073 | 0.075, 0.074, 0.079 | 0.075 | **outside**, +3% |
| Raw store, cores | 0.050, 0.047, 0.047 | 0.047 | 0.054, 0.046, 0.055 | 0.054 | **outside**, +15% |
| Agent, MiB | 21, 25, 24 | 24 | 24, 24, 24 | 24 | inside |
| Largest agent, MiB | 36, 33, 38 | 36 | 37, 39, 36 | 37 | inside |
| Aggregator, MiB | 254, 246, 314 | 254 | 265, 289, 293 | 289 | inside |
| Controller, MiB | 14, 14, 13 | 14 | 14, 13, 14 | 14 | inside |
| Engine, MiB | 139, 183, 124 | 139 | 143, 201, 158 | 158 | inside |
| Raw store, MiB | 339, 305, 311 | 311 | 270, 340, 267 | 270 | **outside**, -13% |
| Whole run with its driver, processor seconds | 179.8, 190.5, 176.6 | 179.8 | 187.2, 179.5, 195.9 | 187.2 | inside |

- Dashboards' p99, acknowledgements' p50 and p99, and memory are inside the old range (the raw store's memory is below it): these runs show no cost there.
- Agents use 13% more processor time, and aggregators 32% more. The slowest acknowledgement takes over twice as long. For these three, every new run is above every old one. The causes were not looked for.
- Dashboards' p50 and the cores of controllers, engines and the raw store are above the old range, but old and new runs overlap. Three runs do not tell that from noise.

The machine's host had other tenants. Its processors waited for the host's for 1, 31 and 5 seconds in the old runs, and for 8, 5 and 16 in the new.
Each commit ran its own `terrace-fleet`. Every answer came from summaries, so these runs say nothing about raw queries.

## Go benchmarks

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

A sum of a day's `deriv` takes eleven times as long. That is the price of [3.4](../bugs/answers/no-series-equalled-its-own-maximum.md): a slope near zero is made again from all its samples.
[Reads of HA pairs](../bugs/pairs/handover-by-series.md) cost more too, and were measured apart.

Not measured yet: acknowledgements on a real bucket, fleets of more than 100 hosts, and the fixes after a514850a.
