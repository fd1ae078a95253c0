# Figures of earlier comparisons

This was the manual's page until [the last comparison](last-comparison.md). Each figure is of the commit that it names, and has not been repeated.

Between machines at 500 Mbit/s, with a day of history and under faults, a dashboard's p99 is 86 to 94 ms. Over loopback it is
17 to 20 ms at 500 queries a second, on 0.6 cores. VictoriaMetrics reading recording rules for the same panels takes 311 ms there, on 5.9 cores.

    go run ./test/fleet/compare run                      # every other row: half an hour, on Linux with 32 cores
    go run ./test/fleet/compare run links --against OLD_BINARY    # over capped links: needs root, ip and tc
    go run ./test/fleet/compare run day > figures.txt
    go run ./test/fleet/compare plot figures.txt > latency.svg

The first run builds Prometheus 3.16 and VictoriaMetrics 1.151 from the pins in `test/support/peers`. Each run takes a new seed, unless
`--seed` gives one. `--rounds` (default 3) repeats the timed loads with new queries, and `--repeats` a whole row with new data.

At 2,000 a second the rival failed 8% of its queries. Terrace's p99 was 19 ms, on 1.4 cores.

## Between machines

The slowest 1% of requests are graphs of 500 services and over 1,000 steps. Such a graph is 24.5 MB of JSON, and 2.3 MB once it is
[rounded and compressed](../../docs/reference/api.md#requests-for-drawing). The client takes gzip, and its time includes inflating. Each list gives one figure for each run.

| p99, unless it says otherwise | Where | Target | Measured | Release 786a945 | |
|---|---|---|---|---|---|
| 50 queries a second | 15 machines | 70 ms | 94, 91, 86 ms | 1,072, 1,079, 899 ms | missed |
| The same while an engine is silent | 15 machines | 80 ms, and none failed | 135, 82, 82 ms. None failed. | 2,954 ms | missed |
| 500 a second | 15 machines | 100 ms | 90, 89, 93 ms | Not run | met |
| 50 a second | One machine | | 75, 67, 49 ms | 487, 649, 346 ms | |
| 500 a second | One machine | | 79, 77, 65 ms | 2.0, 4.6, 2.9 s | |
| The widest graph with nothing cached, median | One machine | 90 ms | 97, 92, 97 ms. In another run 94, 95, 103 ms. The slowest took 129 ms. | 482, 481, 489 ms | missed |
| The same | 15 machines | | 154, 148, 105 ms. The slowest took 300 ms. | 956 ms | |
| 500 a second at 10 Gbit/s | One machine | 40 ms | 28, 25, 26 ms | 26, 24, 29 ms | met |
| 500 a second over loopback (the `day` row) | One machine | No worse than the release | 20, 18, 18 ms | 20, 21, 48 ms | met |
| Share of the p99 of VictoriaMetrics on recording rules, at 50 a second | One machine | A quarter | 0.29, 0.22, 0.19 of 256, 299, 254 ms | | missed in one round |
| The same at 500 a second | One machine | A quarter | 0.24, 0.15, 0.23 of 327, 519, 281 ms | | met |

Commit 49a1032 took 65 to 93 ms at 50 a second on one machine, where release 8b12857 took 62 to 97 ms in [the same runs](cost-of-split-summaries.md).

What remains is mostly the client's own processor. Go takes 38 to 53 ms to inflate that graph on one machine, and took 50 to 90 ms on the rented ones.
The link needs 36 ms. [The journal](../decisions/wide-graphs.md) has each stage, and what each change gains.

All rows but loopback have 4 engines with mutual TLS, and links of 500 Mbit/s each way for each engine and the client, unless they name another speed. During each
of Terrace's loads but the uncached one, 1% of the agents are paused and an aggregator is killed.

- **One machine** is the `links` row, at commit faf0dbf, on 32 AMD EPYC cores: 250 thin hosts on 100 agents, and 24.5 hours of history. Each engine, the client and the rival is in a
  network namespace. The systems take each load in turn, with the same requests: 20 s at 50 a second, and 7.5 s at 500 (`--phase 5s`). Every answer of both Terraces was checked, and all were right.
  The uncached graph is asked once a second, 5 times a round, and 15 times in the other run.
- **15 machines** are rented virtual machines whose traffic goes through tunnels, which use their cores and add 2 to 3 ms. 1,000 thin hosts with an agent each and 24.5 hours of history are
  in four regions, 20 to 70 ms away. Engines and the client have 8 cores. The loads were [`terrace-fleet query`](../../test/fleet/README.md#many-machines-or-other-systems)'s, for 60 s at 50 a second and 15 s at 500.
  The engines had commit 25f29cb with the change of faf0dbf. The release ran beside it on the same machines. Its three runs at 50 a second alternated with
  25f29cb itself, which gave 88, 81 and 89 ms, and 132 ms in one run at 500 a second.
  None of the 40,902 answers of the measured build was wrong, refused or failed. The data of 96% was compared at every step, with every graph of all services. Of the release's, 63% was, at fewer steps.

## Building history and keeping up

    go run ./test/fleet/compare run links --no-peers --against OLD_BINARY --loads calm,steady,rollout    # add --full for full hosts

These are at commit 1301561, for a day of the 50 panels, with 50 queries a second during each rollout. The 15 machines are those above. They have one aggregator of two cores in each region.

| | Where | Target | Measured | Release 786a945 | |
|---|---|---|---|---|---|
| From an install until day graphs come from the new generation | 15 machines | 60 s | 60.0 s. In a rollout with no queries, 49 s from when it was staged. | 251 s | at the limit |
| Until it serves every step | 15 machines | | 188 s, and 174 s with no queries | The same | |
| p99 meanwhile | 15 machines | Twice the 89 ms before | 311 ms. None of 9,286 queries was refused or read raw. | Not recorded. It was 913 ms before. | missed |
| The same, with the merge in the region and history [paced](../decisions/pacing-history.md), at commit 7473bf3 | One machine with such links, 250 thin hosts, 8 hours | Twice the 64 ms before | 70 ms | Not run | met |
| Day graphs; every step | One machine, 8 full hosts | | 2.1, 1.8, 1.8 s; 5.8, 6.0, 12.2 s | 9.2, 9.4, 8.9 s | |
| Bytes into all engines, with no queries and 1% of hosts late | 15 machines | A quarter | 240 kB/s: 14% | 1,690 kB/s | met |
| The same | One machine, 100 full hosts | A quarter | 107 kB/s: 35% | 305 kB/s | missed |

Each figure for bytes is one minute. On the 15 machines it counts what engines read from their sockets, and on one machine whole packets, at commit 856b23f. On the 15 machines, the answers' timing and claims
were checked, and not their data. [The journal](../decisions/coarse-steps-first.md) has what binds a rollout.

### Merging in the region

One region on one machine: 1,000 hosts of 200 series in four shards, four engines, and the 50 panels installed over 40 minutes of history. Each figure is one run with seed 7713, and counts what the engines' processes read.
On a running cluster, `terrace_engine_pulled_bytes_total` counts the same.

    terrace up --data DIR --agents 4 --aggregators 2 --engines 4 --endpoints-file e.json
    terrace-fleet write --endpoints e.json --seed 7713 --series 200 --hosts-to 1000 --history 40m --record record

| Bytes into all engines | Target | Measured | Release 786a945 |
|---|---|---|---|
| The rollout, at commit 0372773 | | 173 MB | 617 MB |
| A day of 160 such shards in four regions, **extrapolated** | A thirtieth | 26 GB: a thirty-third | 870 GB |
| Steady, with 10 hosts late, at commit b4482c0 | | 98 kB/s | 935 kB/s |
| Steady, for four regions with 100 late hosts each, **extrapolated** from one | 15 MB/s | 3 MB/s | Not run |

[The journal](../decisions/merging-in-the-region.md) has the arithmetic. An aggregator asks 250 agents and merges their answers in 17 ms, where the bare calls take 13:
`go test ./internal/role/aggregator -run - -bench FanOut -cpu 4`.

### Moving copies

    go run ./test/fleet/compare run links --no-peers --against OLD_BINARY --loads calm,moves

One machine, on 8 cores that other work shared, with four engines behind links of 500 Mbit/s, a day of the 50 panels and 50 queries a second.
Each figure is one run, from the command until every holder is ready. No answer was wrong or refused.

| | 250 thin hosts, at 5caacbe | p99 meanwhile, from 74 ms | 64 thin hosts, at b30e7bd and 50 MiB/s | The same, release 786a945 |
|---|---|---|---|---|
| One of four engines is drained | 23 s | 72 ms | 8 s | 101 s |
| One of three is drained | 22 s | 80 ms | 9 s | 97 s |
| One of two loses its disk, and gets the whole day | 50 s, for 1.6 GB. The target is 120 s. | 102 ms | 16 s | 44 s |
| A third joins | Not measured | | 17 s | 112 s |

A copy's time follows the number of groups, and not that of hosts. [The journal](../decisions/moving-copies.md) has the bytes, the agents' work and other paces.

### Coding and merging

Nanoseconds for a cell, which is one float or one bucket of a native histogram, at commit a42df37. They are medians of three runs on one core of an idle AMD EPYC, for an hour of a p99 panel from 1,000 hosts.
The floor is a copy into new memory for each thing that a stage makes, and a compensated addition for a merge.

    go test ./internal/storage/columns -run '^$' -bench Stage -cpu 1

| Stage | Floor | Thin hosts | Full hosts | Native histograms |
|---|---|---|---|---|
| An agent finishes and encodes | 2.4 | 17 | 11 | 18 |
| An aggregator decodes | 1.2 | 13 | 5.4 | 12 |
| It merges | 3.6 | **7.8** | **6.3** | 17 |
| It finishes and encodes | 2.4 | 12 | 12 | 19 |
| An engine decodes | 1.2 | **3.9** | **3.5** | 7.1 |
| It merges and finishes | 4.8 | **13** | **10** | 30 |
| It stores | 1.2 | **4.5** | **4.0** | 5.3 |

Only those in bold meet the target of four times the floor. [The journal](../decisions/cheaper-cells.md) has the release's figures, and what is left.

## Over loopback

The figures are from one run of commit 201d335, before answers were rounded, with a client that did not take gzip. A list gives its three rounds, and a single figure their median.
None of Terrace's timed answers was wrong or failed.

| What | Target | Measured | Row | |
|---|---|---|---|---|
| p99 against the faster raw peer | 100 times lower | 8.7, 3.7 and 2.8 ms against VictoriaMetrics's 2.5, 2.9 and 3.4 s, at 2 queries a second: 286 times in the worst round | `raw` | met |
| p99 against the precomputed rival | 2 times better | 21.0 ms against 311 ms: 15 times | `day` | met |
| Queries per core against it | 2 times better | 820 against 85 a second: 9.6 times | `day` | met |
| p99 at 500 queries a second | under 30 ms | 20.4, 21.7 and 21.0 ms. On full hosts and ranges up to an hour, 3.4 ms. | `day`, `raw` | met |
| With 1% of agents stopped and an aggregator killed | at most twice that | 16.5, 15.7 and 19.0 ms | `day` | met |
| Beside heavy raw queries | at most twice that | 17.8, 20.7 and 21.4 ms | `day` | met |
| During a rollout | at most twice that | 20.2, 21.1 and 24.6 ms, over the 40 to 44 s that each took | `day` | met |
| With ten times the hosts | at most 1.2 times | 4.7, 4.3 and 4.5 ms with 2,500, against 4.3, 4.6 and 4.0 ms with 250: 1.05 times, and 1.13 in the worst round | `hosts` | met |
| A 24-hour p99 graph of 500 services | under 150 ms | 19 ms at the median. With nothing cached, 42 ms, and 63 ms at worst (both at faf0dbf). The rival takes 189 ms. | `day` | met |
| Top 20 of 250,000 groups | under 50 ms | At worst 10 ms over 1 hour, and 11 ms over 24 hours | `top` | met |
| How far answers are behind, p99 | at most 25 s | At most 20 s when healthy or under faults, and 21 s during a rollout | all | met |
| An agent | 0.5% of a core, 32 MiB | Of 250 with an hour of history: 0.15% and 17 MiB on average, 0.24% and 26 MiB at most. With a day, 0.14% and 24 MiB. | `raw`, `cost` | met |
| An agent against vmagent | half its CPU, in 12 MiB | 1.1 to 1.4 times, in 17 to 27 MiB. See [below](#an-agent-against-vmagent). | `cost` | missed |
| An agent that scrapes 15,000 series | no more CPU than vmagent | 1.8 times | `scrape` | missed |
| An aggregator with 250 agents | half a core | 0.08 cores. It held 1.2 GiB of its 2 GiB, as cached panes and garbage. | `raw` | met |
| Ingest, and unplanned queries that take Prometheus 40 ms or more | 1.25 times Prometheus | 0.61 to 1.11 times. That was release 8b12857's store. [Today's](figures-of-the-parts.md#the-store) is measured apart. | `store` | met |
| An unplanned graph of one host, which takes it 2 ms | 1.25 times Prometheus | 1.24, 1.27 and 1.29 times, which is 0.5 to 0.7 ms more | `store` | missed |
| Look-ups, and other requests under a millisecond | 1.25 times Prometheus | 1.72 to 2.25 times, which is 0.3 to 0.5 ms more | `store` | missed |

In `raw`, Prometheus took 240 ms at the median and 8 to 28 s at p99. With about 40 queries a round, each p99 there is the slowest one.
In `day`, the healthy p99 varies between loads: it was 16 ms at 100 queries a second, and 19 ms at 2,000. So a lower figure under faults is noise.

### An agent against vmagent

    go run ./test/fleet/compare run cost scrape --hosts 4 --rounds 6 --against OLD_BINARY
    go run ./test/fleet/compare run cost --hosts 4 --rounds 12 --history 25h

CPU is milliseconds of a core for one host and minute: the mean, and the range over the minutes. Each row is one run, beside its own vmagents, on a busy 32-core Xeon.

| An agent that | CPU | vmagent | Times vmagent | Release 8b12857 | MiB; vmagent's |
|---|---|---|---|---|---|
| Has 30 minutes of history | 69 (63 to 80) | 65 | 1.06 | 147 | 17 to 18; 13 to 15 |
| Has a day | 84 (63 to 172) | 58 | 1.44 | Not run | 21 to 27; 13 to 19 |
| Scrapes 15,000 series | 303 (254 to 367) | 169 | 1.79 | 949 | 63 to 81; 33 to 36 |

A host's day takes its agent 6.6 core-seconds in a rollout. [The journal](../decisions/rows-and-sheets.md) has the profile and the designs tried.

## Against the baseline

| `day` row, median of three rounds | Commit d78376a | Commit 201d335 | Ratio |
|---|---|---|---|
| p99 at 500 queries a second | 71.0 ms | 21.0 ms | 0.30 |
| The engine's cores at that rate | 1.44 | 0.61 | 0.42 |
| The 24-hour graph, median | 99 ms | 21 ms | 0.21 |
| The same with nothing cached | 97 ms | 67 ms | 0.70 |

    go run ./test/fleet/compare run day --no-peers --no-faults --rates= --terrace OLD_BINARY

## Method

The hosts write live throughout, and queries arrive open-loop, as [Testing](../../test/fleet/README.md#the-queries) describes.
Each system gets the same requests in turn. The process that answers has 8 cores to itself, the driver has another 8,
and all else shares 16. Cores are the answering process's CPU time, with its background work.
Every timed answer of Terrace is checked, and a wrong or failed one counts as infinite latency. The peers' count if they return 200.

| Row | Fleet | History | Notes |
|---|---|---|---|
| `day` | 250 hosts and agents, of 79 series each, with all 500 services | 24.5 hours | The hosts are thin so that a day loads in minutes. One engine of the default 12 GiB holds all 50 panels. |
| `raw` | 250 hosts and agents, of 1,500 series each | 65 minutes | Ranges and windows up to an hour. The two panels that Prometheus cannot express are left out. |
| `hosts` | 250 and 2,500 thin hosts, ten to an agent and 250 to an aggregator | 80 minutes | Ranges and windows up to an hour. Both engines get the same queries at the same moments for a minute, on 8 cores each, and then swap cores. |
| `top` | 250 hosts of 1,000 counters, sampled every 5 minutes | 25 hours | Instant queries, planned with `history: 10m`. A day of these panes would need 16 GiB. |
| `cost` | `--hosts` full hosts, with an agent each | `--history` | The 50 panels and mutual TLS. It prints every role's cost. vmagent only forwards and VictoriaMetrics only ingests, both without TLS. |
| `scrape` | One target of 15,000 series, every 15 s | None | No plan and no TLS. |
| `incident` | 150 full hosts, with `--hosts 150` | 85 minutes | No plan and no live writes. All of Terrace shares the 8 cores, and queries go one at a time. See [its figures](figures-of-the-parts.md#unplanned-queries-beside-victoriametrics). |
| `store` | 250 full hosts on 20 agents | 15 minutes | No plan and no live writes. The engine and the raw store share the 8 cores. Answers must equal Prometheus's. |

In `day`, `raw` and `hosts`, graphs are planned for a day, and tables with `history: 10m`. The rival's tables have no past either.
A table asked for an earlier time comes from raw. To give the tables a day too, give the engine 24 GiB: a day of 500 services'
native histograms takes 1.4 GiB for each window.

### The rivals

Each is a VictoriaMetrics that holds only prepared series, with its cache on and no latency offset. The work of preparing them is
on other cores and is not counted. Recording rules are the faster, so the targets are judged against them.

- **Recording rules.** vmalert records each panel's final value every 15 s, for each window and filter value, and replays the past.
  So every query is a bare selector.
- **Stream aggregation.** vmagent puts out exactly the groups that each panel needs, every 15 s, or every minute for windows of an hour or more.
  Queries are rewritten by hand (`test/fleet/compare/streams.go`), and apply the window and the quantile. vmagent aggregates only by the wall
  clock, so the past is what it would have put out, worked out from raw samples. `--streams` sets how much.

| 100 queries a second, ranges and windows up to an hour | Terrace | Recording rules | Stream aggregation |
|---|---|---|---|
| p50 | 1.2 ms | 1.7 ms | 2.8 ms |
| p99 | 4.2 ms | 51 ms | 118 ms |
| Cores | 0.08 | 0.72 | 1.7 |
| Age of the newest value, median and p99 | at most 20 s at p99 | 10 s, 18 s | 10 s, 18 s |
| Difference from Terrace's answers, median and p99 | | 1.3%, 100% | 1.3%, 20% |
| Panels, of 50, with a point over 1% off | | 42 | 42 |

The differences are over 194,000 points of the rules, from ranges up to a day, and 151,000 of the streams, most of them from the worked-out past.
VictoriaMetrics's `rate` does not extrapolate as Prometheus's does, a 20 s step falls between values, and neither rival revisits late samples.

### Hardware and runs

A virtual machine with 32 AMD EPYC cores and nothing else running, over loopback. `test/fleet/compare/figures.txt` has the output, the commits and the seeds.
The rounds of a row share one load of its data, and the rates of 100 and 2,000 a second have one round. During the baseline and `top`, the host kept the
machine's cores waiting for 1.5% of the time, and otherwise for under 0.3%.

It also has runs of three earlier commits. At 500 queries a second, `day`'s p99 was 16 to 17 ms in those, and the rival's 205 to 273 ms. Where they were worse:

| Row | Figure |
|---|---|
| `day` | p99 reached 22 ms under faults, 27 ms beside heavy queries, 28 ms in a rollout and 23 ms at 2,000 a second. Answers were 23 s behind under faults. |
| `day` | The engine used 1.5 cores at 500 queries a second. The uncached graph took 95 ms at the median and 134 ms at worst. |
| `raw` | One round's p99 was 24 ms, which is 120 times lower than VictoriaMetrics's. An agent reached 0.27% and 28 MiB. |
| `hosts` | p99 reached 5.8 ms with 2,500 hosts, which was 1.09 times that with 250. |
| `top` | 14 ms over 1 hour, and 12 ms over 24 hours |
| `store` | In one round each, one host's graph took 1.37 times Prometheus's time, one service's p99 1.73 times, and label values 2.3 times. |

## What keeps it fast

- **Results are kept as text**, in parts of 60 steps. A refresh renders only the parts whose panes were replaced, and those of a wide graph in parallel.
  `as_of` and the steps served are worked out for each request, and parts go with their generation.
- **An engine that lacks a summary forwards the whole query** to one that has it, and fetches only the parts that have changed since it last asked.
  After 30 ms without a byte it asks the next holder as well. The client gets nothing until one reply is whole, so a holder that dies in mid-answer costs only time.
- **Large answers are [rounded and compressed](../../docs/reference/api.md#requests-for-drawing)**, by a deflater made for graphs (`go test ./internal/serve/api/graphzip -run - -bench Graph`).

A top-k over 250,000 groups with a window that was not planned reads Increase panes, which takes about 90 ms once after
each new pane (`go test ./internal/storage/columns -run - -bench WideIncrease`).
