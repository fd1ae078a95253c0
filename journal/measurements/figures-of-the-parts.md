# Figures of the parts

Each part was measured when it was built, mostly once and on a busy machine. These are those figures, with their commands.
They have not been repeated since. [Performance](../../docs/performance.md) has the current figures of the whole.

## The store

    go test ./test/faults/store -run '^$' -benchtime 1x -timeout 2h -bench Fleet/bucket -hosts 40000 -nodes 8 -memory 12GiB
    go test ./test/faults/store -run '^$' -benchtime 1x -timeout 2h -bench Fleet -backlog 25m -for 30s
    go test ./test/faults/store -run '^$' -benchtime 1x -timeout 2h -bench Day
    go run ./test/fleet/compare run logs --phase 2s

Each run had one machine of 32 cores, senders included. A host has 1,500 series, and calls the store as an agent would, with its own certificate and connections.
The other stores take Remote Write with no TLS. Nothing reads meanwhile. In every `Fleet` run, all that the store acknowledged was read back unchanged.

### With a bucket

The bucket is MinIO, with 40 ms added to each PUT. The first row is three runs, with a warm-up of 16 s. The others are of an earlier version, which sent labels in every write and took twice the cores in the first row's runs.

| Hosts | Measured for | Machine | Raw nodes' cores | Peak memory | Acknowledgement, p50 and p99 | Longest write after a kill; a pause |
|---|---|---|---|---|---|---|
| 5,000 | 8 s, with no roll-up or cut | EPYC, idle | 0.90 to 1.03 | 2.2 GiB | 131 ms, 233 ms | 16.3 to 16.7 s |
| 2,500, in 4 GiB | An hour, with three cuts | Xeon, often overloaded | 1.02, where VictoriaMetrics took 1.44 | 3.8 GiB | 152 ms, 22 s | 22 s |
| 15,000 | 45 s, with no cut | Xeon, shared, and overloaded during the pause | 5.2 | 11 GiB | 129 ms, 340 ms | 16 s; 57 s |
| 40,000 | A minute, with no cut | EPYC, saturated by the run | 16.4 to 16.9 | 33 GiB | 12 to 13 s, 18 to 20 s | 74 to 75 s; 136 to 139 s |

With 40,000 hosts the store did not keep up, so that row's times say nothing of nodes with cores to spare.

### With a folder

These are single runs with 250 hosts, on an idle AMD EPYC.

| | Terrace | Release 8b12857 | Prometheus | VictoriaMetrics |
|---|---|---|---|---|
| Cores | 0.12 | 0.23 | 0.32 | 0.13 |
| Peak memory, MiB | 444 | 2,048 | 1,754 | 976 |
| Acknowledgement, p50 and p99, ms | 6.3, 14 | 9.9, 18 | 8.4, 17 | 4.0, 9.1 |
| Start after a kill, with 27 minutes of samples | 0.5 s | 8.6 s | 5.0 s | 0.1 s |
| Loading a day of hosts with 80 series | 25 s | 43 s | 17 s | 25 s |
| Core-seconds for that | 105 | 303 | 237 | 256 |

Reads are of 15 minutes that are still in memory. Each figure is the median of three rounds.

| Time, as a multiple of | Release 8b12857's | Prometheus's |
|---|---|---|
| Nine queries | 0.92 to 1.29 | 0.79 to 1.37 |
| Five small look-ups, each of under 2 ms | 1.7 to 2.8 | 1.7 to 3.0 |
| Listing every series of a large metric | 2.1 | 2.2 |

## One log

These are of the package alone, with no network or TLS, on four cores of a shared and overloaded Intel Xeon. Times vary by a factor of two between runs.
A host is the fleet simulator's: 1,500 live series, and 1,800 in half an hour.

    go test ./internal/storage/samplelog -run xxx -bench 'Period|Backlog' -benchtime 1x -hosts 250
    go test ./internal/storage/samplelog -run xxx -bench 'Writers|Read' -hosts 100

| | Result |
|---|---|
| Processor time for a sample, by `-cpuprofile`: append; roll up and merge in memory; cut | 290; 235; 290 ns |
| Memory with 30 minutes of tail; with 17 | 0.8 MiB for a host; 0.55 |
| A start after a kill, with 30 minutes of 250 hosts; of 2,500, on 12 cores | 0.9 s; 6.7 s |
| 200 writers on one source, and on 200, with requests of 40 ms | 1,775 and 1,847 writes a second |
| A day's backlog of two hosts, 19 million samples, with its cut: new; behind newer samples; all repeats | 8 s; 12 s; 15 s |

| A read of the tail of 100 hosts | Log, ms | Prometheus's head, ms |
|---|---|---|
| One host's last minute; its half hour | 2.0; 11 | 2.0; 11 |
| `http_requests_total`: its last minute; its half hour | 38; 232 | 96; 193 |
| Any 100 series; the first 100 in order | 0.07; 337 | 0.05; 381 |
| A label's values; 100 of them | 0.14; 0.08 | 0.02; 0.01 |
| A label's values for one metric | 5.0 | 0.16 |

`TestRandomHistoriesEqualPrometheus` compares untidy writes with a model and with Prometheus's TSDB, across roll-ups, cuts, merges, imports, takeovers and failing requests. `-seeds N` runs more of them.

## HA pairs

Each replica's series count against [limits](../../docs/reference/limits.md) and take their own disk. Beats add a series for each target and replica. No limit counts those.

Prometheus servers sent 30,000 series every 15 s to an agent that served six planned queries. In one run of 3 minutes on a shared machine,
it took 6.2 s of CPU and 19 MiB for one server with no replica label, and 27.6 s and 27 MiB for a pair.

A sender with a replica label and no partner costs its agent about two thirds as much to summarise as a pair (`go test -run - -bench Replicas ./internal/execution/evaluate`).

## Controllers

    TERRACE_TEST_LONG=1 go test -v ./test/fleet/scale

Three controller processes of 4 threads each and a store in a folder, with mutual TLS. 40,000 agents each write one sample, which makes 320 shards.
160 aggregators and 12 engines have their real certificates, clients and catalog followers, and are otherwise played. Each call from a region takes 20 to 70 ms longer.
One run, on a busy 32-core Intel Xeon machine:

| While | An engine's read of the catalog, p99 | Cores: all, busiest | Memory, at most |
|---|---|---|---|
| 2,000 new agents write each second | 34 ms | 0.3, 0.14 | 29 MiB |
| The same, with the leader paused until another leads | 259 ms | 0.2, 0.09 | 60 MiB |
| At rest, with 400 agents late and a status each second | 2 ms | 0.3, 0.12 | 60 MiB |
| The simulated dashboard is installed and built | 6 ms | 1.0, 0.58 | 134 MiB |

No read failed, and each aggregator had 250 sources of its own region. `terrace status` took 155 ms, and `terrace plan install` 2.4 s, less the agents' own measuring.

## A storm of queries

    GOMAXPROCS=4 go test ./test/fleet/unplanned -run - -bench 'Storm|BesideHistory' -benchtime 1x

One engine and the raw node have 4 cores each, on loopback, on a 32-core AMD EPYC that was busy with other work (load 20 to 55).
The queries were evaluated on the engine, where a heavy one takes 7 s alone. The storm's own user sends the cheap queries. Each row lasts 12 s, and shows two runs.

| One user keeps going | `up == 0`, p99 | A cheap query never seen before, p99 | A planned panel, p99 | Another user's heavy query |
|---|---|---|---|---|
| Nothing | 14, 15 ms | 12, 25 ms | 3.6, 3.2 ms | 7.1, 7.5 s |
| 6 heavy queries | 14, 19 ms | 12, 16 ms | 4.6, 6.6 ms | 9.3, 9.9 s |
| 60, all different | 20, 31 ms | 64, 73 ms | 8.3, 13 ms | 17, 23 s |
| 300, with a time-out of 30 s | 21, 25 ms | 18, 33 ms | 7.2, 9.7 ms | 11, 12 s |

In the last row the median 503 took 16 and 20 ms.
While a day of history was built for one host, a planned panel's p99 was 5.1 ms, against 3.0 ms at rest.

## Unplanned queries beside VictoriaMetrics

    go run ./test/fleet/compare run incident --hosts 150

Each system has the same 8 cores of an idle AMD EPYC, and no cache of results. The hosts have 1,500 series and 85 minutes of history, just loaded, and nothing is written meanwhile.
Each cell has three runs of 4bc26a98, on new data. All 288 answers were right.

| First askings | 17 tuned queries | 15 held out |
|---|---|---|
| Times faster, at the median | 3.4, 3.2, 3.4 | 1.5, 1.4, 1.6 |
| Share of its processor time | 0.39, 0.35, 0.38 | 0.74, 0.59, 0.58 |
| Slower, of those that take it over 100 ms | None | One, by up to 11% |

An hour's graph of one host took 5 to 7 ms, and 4 to 6 in VictoriaMetrics.

## Timing an incident's queries

    terrace up --data DIR --agents 150 --aggregators 2 --engines 1
    terrace-fleet write --endpoints DIR/endpoints.json --history 85m --duration 1s --record record
    terrace-fleet incident --url URL --back 2m [--held-out] [--compare]

`incident` times the queries of [an incident](../../internal/fleet/incident.go) one at a time, on any cluster or other Prometheus API. `--held-out` asks a second set,
which nothing is tuned on, and `--compare` checks each answer against `source=store`. `terrace-fleet query --unplanned 0.05` mixes them into the dashboard's load.

## The planner

On a shared 32-core AMD EPYC machine:

| Measure | Result | Command |
|---|---|---|
| Planning 1,000 panels for the default fleet, one thread of a busy machine | 0.8 to 1.1 s | `go test ./internal/planning/planner -run '^$' -bench Plan -cpu 1` |
| Refusing them, with verified changes | 6.4 to 8.6 s | the same |
| Planning 500 made-up teams with 20,000 queries, half of them on their own metrics, on a busy 32-core Xeon | 13 s with assumed sizes, 8 s with those of their hosts. All are served from summaries. | `go test ./internal/planning/planner -run '^$' -bench Teams` |
| Finding a query's summaries among 1,000 | 4 µs | `go test ./internal/execution/fragment -run '^$' -bench Bind` |
| Cost over exhaustive search, 325 small cases | median 0%, worst 7% | `go test ./internal/planning/planner -v -run Exhaustive` |
| The simulated dashboard on 40,000 hosts and 500 services | All 75 queries from summaries; 15 MiB of memory and 2.5 GiB of disk on the fullest engine | `TERRACE_TEST_LONG=1 go test ./internal/planning/planner -v -run WholeFleet` |

`go test ./internal/planning/planner -v -run Predicted` measures 23 summaries of all kinds at one moment, builds an hour of their
history, and compares predicted with metered bytes. None passes what was set aside for it.

| Predicted over used | Agent | Aggregator | Engine |
|---|---|---|---|
| Sums, counts, extremes and series of floats | 0 to +1% | 0 to +8% | +6 to +18%, and +32% for a tiny one |
| Native histograms | +6 to +15% | +12 to +14% | -4 to +15% |
| Sketches | 0 to +6% | +6 to +16% | +5 to +21% |
| Increase | +2 to +4% | +9 to +13% | +14 to +19% |
| Top-k | +3 to +15% | +6 to +21% | +20 to +117% |
| Whole plans | +4 to +5% | +8 to +9% | +10 to +12% |

Disk is predicted for values that do not compress, with room for garbage. Freshly written, those summaries took from 4% of it, for steady counts, to 62%.

Which series will lead a top-k cannot be measured at one moment, so the prediction has room for the labels of all that
could. Apart from the labels of series that never lead, it is within 25%. With steady leaders among thousands of series,
those labels are most of it.

## CPU and network

Those of aggregators and engines have since been [fitted to running clusters](../decisions/the-cost-of-cells.md). Until then the constants were fitted to these benchmarks, run with `-cpu 1` on a shared AMD EPYC machine. They leave out the cost of calls, and on aggregators and engines that of keys.
So those two tiers take up to 40 times their estimate for [very many groups](#a-quarter-of-a-million-groups).

| Constant | Value | Fitted to |
|---|---|---|
| A block, and a byte received | 5.4 µs, 4.4 ns | `DecodeAndMerge/sum` in `internal/model/summary`: 9.6 µs for a block of 955 bytes, and 150 µs for one of 33,169. Other kinds take longer. |
| An input series, and a sample of its window | 0.6 µs, 2.6 ns | `Agent/live-to-1h` and `Agent/live` in `internal/execution/evaluate`: 8.7 ms for 11,463 series with 0.5 million samples, and 38 ms for 14,353 with 10.9 million. That is without memos, which bring the second down to 9 ms. |
| A group of an agent's pane; an hour of a series' window | 2.4 µs; 0.25 µs | `Partitions/.*/all` in `internal/execution/evaluate`: 20,000 series with a day of samples, each a group. The hour is three times that benchmark's, for history that was loaded out of order. |
| A sample that must be decoded, with no memo; one that goes into the sketch of a window | 13 ns; 110 ns | The same, for `stddev_over_time` and for a range selector |
| A series of another partition, on each further scan | 0.4 µs and its hours. 0.6 µs more with no label. At most 64 series for a run that is leapt over. | `Partitions/.*/one-by` |
| A byte scanned | 0.5 ns | `AboveLeaves/p99/day/kernels` in `internal/execution/query`: 37 ms for 69 MB |
| A value handed to the Prometheus engine | 45 ns | `AboveLeaves/top10/day/prometheus`: 33 ms for 720,000 |
| A block on the wire | 32 bytes, a quarter of its keys, and its values | The 955 bytes above, of 2,286 in memory. Keys with less in common take more. |

## Real memory

The budget covers summaries: panes, their keys, merges and caches. A process has more than that, and
[a ceiling](../../docs/reference/limits.md#memory) on the whole. Under a heavy plan it keeps to these:

| Role | Besides the budget | Allowed for in the tests |
|---|---|---|
| Agent | The runtime, writes in progress, and the samples that it is taking in | 64 MiB for each 250,000 series |
| Aggregator | The runtime, rosters, blocks on the wire | 64 MiB |
| Engine | The runtime, blocks on the wire, queries in progress | 320 MiB |

These are peaks of anonymous resident memory, sampled every 20 ms by `TERRACE_TEST_LONG=1 go test -v ./test/system/budgets`.
Budgets are the defaults unless shown. Agents with 250,000 series have about 60 MiB with no large summary.

| Case | Agent | Aggregator | Engine |
|---|---|---|---|
| A quantile of 250,000 groups on each of 2 agents, measured, in 64 partitions on the aggregators | 76 MiB | 313 MiB | 275 MiB |
| The same, declared (aggregators 512 MiB, engine 2 GiB) | 88 MiB | 156 MiB | 250 MiB |
| The same, refused (aggregators 4 MiB) | 62 MiB | 13 MiB | 47 MiB |
| It grows from 100 groups, and goes to raw | 71 MiB | 20 MiB | 58 MiB |
| It grows from 100 groups, and is moved up | 83 MiB | 205 MiB | 274 MiB |
| An hour of 6,000 groups (aggregator 16 MiB, engine 128 MiB) | 80 MiB | 31 MiB | 30 MiB |
| A million pod names through 500 live ones, by service, and then by pod for 15m (aggregator 256 MiB, engine 512 MiB) | 30 MiB | 86 MiB | 54 MiB |

## A quarter of a million groups

These five panels over 250,000 shipper and lane pairs fit default nodes with `steps: [1m]`, even if one agent has every pair. With the default steps that agent has too little time, and the plan is refused.

    topk(20, sum by (shipper, lane) (rate(shipments_total[5m])))     # and over 1h, and 24h
    count(count by (shipper, lane) (shipments_total))
    topk(20, quantile_over_time_by(0.99, quote_seconds[5m], "shipper", "lane"))

This test writes their 500,000 series every 15 s. It asks for each panel's instant, its graph and a random pair's graph with `source=summary`, so a pane that lags by a minute fails it.
It then compares ten pairs' graphs with `source=store`, and three steps of each panel with the Prometheus engine on the generated data.

    go test ./test/system/budgets -v -timeout 1h -run TestAQuarterOf -pairs.agents 1 -pairs.planned 30m -pairs.live 3m
    go test ./test/system/budgets -v -timeout 1h -run TestAQuarterOf -pairs.agents 16 -pairs.history 6h -pairs.live 2m

One run each, on loopback on a 32-core AMD EPYC machine with a load of 25 to 110, with one engine. **Neither has a day of panes.** Samples from before the load are two minutes apart,
and the aggregators' archives were cut to 1 GiB.

| | On one agent | Over 16 agents |
|---|---|---|
| Samples; panes built and drawn | 24 hours; 30 minutes | 6 hours; 6 hours |
| From the install until `terrace wait` returns | 9 min 19 s | 3 min 41 s |
| Requests; refused; checks that differed | 915; 0; 0 | 585; 0; 0 |
| An instant: median of the slowest panel, and slowest | 1.1 ms, 6.5 ms | 1.2 ms, 26 ms |
| A graph | 1.4 ms, 11 ms | 8.7 ms, 145 ms |
| One pair's rate or count | 1.3 ms, 10 ms | 8.6 ms, 112 ms |
| One pair's p99 | 1.2 ms, 10 ms | 65 ms, 265 ms |
| Longest lag of an instant | 58 s | 42 s |
| Summary memory: agent, of 48 MiB; aggregator, of 2 GiB; engine, of 12 GiB | 25 MiB; 1.0 GiB; 1.7 GiB | 19 MiB; 1.1 GiB; 1.6 GiB |
| The same processes in all | 168 MiB; 2.0 GiB; 3.6 GiB | 89 MiB; 1.9 GiB; 3.5 GiB |
| An agent's cores, with no plan and with it | 0.28, 0.71 | 0.03, 0.04 |
| Cores of the busiest aggregator; of the engine | 0.16; 0.35 | 0.19; 0.28 |

The one agent's plan takes 0.43 cores. The report predicts 0.37, and the plan is admitted at 0.47 with its room to grow. That agent builds a day in over an hour (extrapolated).
Over 16 agents the p99s have only four partitions, so a day of one pair's may take over 300 ms.

### With a day

That guess was wrong. The same test then ran with `-pairs.history 24h`, once for each layout, on the same machine.

| | On one agent, at fc34bdb3 | Over 16 agents, at 8b7e3a44 |
|---|---|---|
| The machine's load | 15 to 220 | 50 to 340 in the build, and less afterwards |
| The build | 82% after 21 minutes. **It was stopped there,** to free the machine. | 12 min 38 s, with 87% done in the first 4 |
| Requests; refused; checks that differed | | 585; 0; 0 |
| An instant: median of the slowest panel, and slowest | | 1.0 ms, 7.9 ms |
| A day's graph | | 26 ms, 49 ms |
| One pair's rate or count | | 4.9 ms, 27 ms |
| One pair's p99 | | 15 ms, 136 ms |
| Longest lag of an instant | | 37 s |
| Memory: agent; aggregator; engine | 140 MiB; 1.8 GiB; 2.3 GiB, when stopped | 86 MiB; 1.9 GiB; 3.3 GiB, at most |

## A dashboard with three variables

A dashboard of 36 queries that filter on 500 services, 4 regions and 10 routes fits the default fleet. Summaries serve 34, and two that show each pod [ask agents](../decisions/rules-of-the-planner.md#storing-or-asking).
Summaries that keep `service` are split by it. `go test ./internal/planning/planner -run ServiceDashboard` plans a like one.

The fleet's plan was run once by a variant of `test/system/dashboards`, on 12 engines, 3 aggregators and 8 agents with `--query-cores=2`. It had 600 hosts of 300 services, 75 minutes of samples,
and a machine with a load of about 100. Each request was new, and all 1,050 answers agreed with `source=store`.

| Requests | Number | Median | Slowest |
|---|---|---|---|
| One or two services, from summaries | 792 | 4.8 ms | 186 ms |
| The same, from agents | 48 | 26 and 41 ms, by panel | 64 ms |
| All services, from summaries | 198 | 37 ms | 2.3 s, for native histograms |
| The same, from agents. A stand-in helped with one. | 12 | 0.2 and 0.3 s | 0.64 s |
