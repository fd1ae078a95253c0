**Replaced.** This entry is about a mechanism that is gone. Its subject: runs on the earlier stores and catalog.

# What the fixes to writes and answers cost together

3e0808c and the fixed code were timed in turn, three times each, on a 32-core AMD EPYC virtual machine that ran nothing else.

    terrace-fleet run --hosts 100 --history 2h --rate 200 --duration 30s --share 0.05 --audit 0.01
    go test ./internal/role/raw -run - -bench Write -benchtime 1x

| | 3e0808c | c75690b |
|---|---|---|
| Planned queries, p99 | 4.2, 3.8, 4.1 ms | 4.0, 3.4, 4.0 ms |
| The slowest query | 10.8, 11.8, 12.1 ms | 12.9, 16.6, 13.9 ms |
| Acknowledgement, median | 15, 15, 13 ms | 14, 13, 14 ms |
| Acknowledgement, p99 | 50, 46, 24 ms | 40, 39, 30 ms |
| Loading 90 million samples | 20.3, 15.2, 14.7 s | 15.7, 14.6, 17.0 s |
| The store alone, live, in million samples a second | 2.13, 1.83, 1.91 | 1.86, 1.88, 1.82 |
| The store alone, history | 5.55, 5.33, 5.60 | 5.29, 5.19, 5.26 |

The store takes history 5% more slowly, and the slowest of 5,960 queries is 2 to 5 ms slower. The other ranges overlap. Every answer was right.

The same commands were run again once late and large writes had [a file of their own](killed-store-showed-half-a-write.md), and reads of tables were charged. Of the queries, only the figures for single panels were kept.

| | 3e0808c | 1866e9b |
|---|---|---|
| The graph of each service's p99, 225 times: median | 2.3, 2.2, 2.1 ms | 2.2, 2.1, 2.2 ms |
| Its p99 | 8.1, 7.3, 5.4 ms | 5.0, 9.3, 6.2 ms |
| Its slowest | 16.4, 13.0, 11.9 ms | 7.5, 34.7, 10.0 ms |
| Loading 90 million samples | 22.4, 14.7, 14.4 s | 16.9, 16.6, 15.7 s |
| The store alone, live, in million samples a second | 1.82, 2.05, 1.97 | 1.70, 1.85, 1.93 |
| The store alone, history | 5.28, 5.46, 5.64 | 4.61, 4.91, 4.94 |

The store now takes history 10% more slowly. The first run of 3e0808c waited for its host's processors; beside the other two, loading takes about 13% longer.

All these runs have the embedded store, no fault and no HA pair, so they say nothing of the extra reads and pushes on Cortex.

The first command was run once more, after the fixes to joins under late hosts, restores and HA pairs. All 35,760 answers were right.

| | c6ea293 | e88018c |
|---|---|---|
| Planned queries, p99 | 3.6, 3.9, 4.2 ms | 4.0, 4.1, 4.1 ms |
| The slowest query | 19.4, 18.3, 11.3 ms | 11.2, 10.5, 16.4 ms |
| Acknowledgement, median | 18, 17, 18 ms | 19, 17, 17 ms |
| Acknowledgement, p99 | 36, 43, 53 ms | 44, 49, 44 ms |
| Processor time of the whole run | 443, 430, 470 s | 436, 458, 460 s |

Every range overlaps. These runs have no fault and no HA pair either.

## With HA pairs

Both commands were run again at 7579202, with `go test ./internal/role/agent/replicas -run - -bench Pair -cpu 1 -benchtime 2s`. All 35,760 answers were right.

| | 3e0808c | 7579202 |
|---|---|---|
| Planned queries, p99 | 3.9, 3.5, 3.5 ms | 3.8, 3.9, 4.5 ms |
| The slowest query | 12.5, 8.7, 14.2 ms | 8.9, 9.9, 13.3 ms |
| Acknowledgement, median | 14, 13, 12 ms | 17, 18, 20 ms |
| Acknowledgement, p99 | 35, 29, 24 ms | 29, 31, 42 ms |
| Judging one sample of a pair | 0.87, 1.09, 0.76 µs | 1.89, 2.39, 2.16 µs |
| The store alone, live, in million samples a second | 1.78, 1.84, 1.94 | 1.91, 1.69, 1.69 |
| The store alone, history | 5.13, 5.49, 5.66 | 4.94, 4.28, 4.33 |
| Processor time of all three commands | 569, 503, 497 s | 580, 619, 645 s |

By the medians a pair's sample costs 2.5 times as much, an acknowledgement takes 5 ms longer, and the store takes history 21% more slowly.
The last two runs of 7579202 waited 11 and 109 s for their host's processors, and the other four under 3 s. In its first run history was 10% slower than 3e0808c's median.

The same three commands at 9924d6b. All 35,760 answers were right, but its third run [lost samples](young-head-swept-history.md).

| | 3e0808c | 9924d6b |
|---|---|---|
| Planned queries, p99 | 4.0, 4.0, 3.7 ms | 4.2, 3.7, 4.0 ms |
| The slowest query | 16.6, 14.9, 10.8 ms | 12.7, 30.8, 12.5 ms |
| How far answers are behind, p99 | 14.7, 14.8, 14.8 s | 19.6, 19.6, 19.2 s |
| Acknowledgement, median | 15, 14, 13 ms | 18, 17, 18 ms |
| Acknowledgement, p99 | 33, 32, 33 ms | 43, 37, 40 ms |
| Judging one sample of a pair | 0.95, 0.83, 1.04 µs | 3.27, 1.89, 2.11 µs |
| The store alone, live, in million samples a second | 1.68, 1.80, 1.80 | 1.79, 2.05, 1.67 |
| The store alone, history | 5.04, 5.16, 5.08 | 4.27, 4.80, 4.65 |

## On Cortex

One ring of three replicas with each commit's `cortex.yaml`, on the same kind of machine. `terrace up --agents 100` had one planned query, and `terrace-fleet write --history 0 --late 0` wrote
about 2.24 million samples in the 180 s that were measured, after 25 s of warming up. No query was asked. Processor time is from `/proc`.

| | 3e0808c | dab96b8 |
|---|---|---|
| The three replicas | 79.3, 78.0, 76.5 s | 107.8, 107.5, 111.5 s |
| The 100 agents | 14.9, 13.4, 12.9 s | 17.4, 17.2, 17.4 s |

By the medians, Cortex takes 38% more and the agents 30% more. Arithmetic had given 50 to 75% more for Cortex at 40,000 hosts, which is not measured.
Shared sources, resends and raw reads that are cut by blocks are not timed.
