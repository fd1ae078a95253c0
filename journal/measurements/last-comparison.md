# The last comparison of 0.4.0

## The question

Is 0.4.0 faster than 0.3.0 (8b12857), than [the first version](baseline.md) d78376a, and than the peers? Most of its figures came from single runs on a busy machine.
These are from an idle virtual machine with 32 AMD EPYC cores, with seeds that nothing was tuned on. Every run that was started there is listed.
[Performance](../../docs/performance.md) has the commands. A comma separates rounds, and a semicolon runs.

| Target | Result | |
|---|---|---|
| p99 under faults at a fifth of VictoriaMetrics on recording rules | 0.23 to 0.30 at 50 a second, and 0.16 to 0.23 at 500. It is no better than 0.3.0. | missed |
| Within 1.5 times its usual during a rollout | 0.97, 1.43 and 1.14 times that under faults | met |
| An agent at half of vmagent, in 12 MiB | 0.73 to 1.09 times in 14 to 17 MiB. With a day, 0.99 to 1.24 times in 21 to 24. | missed |
| Scraping as vmagent | 1.22 to 1.79 times | missed |
| 25 kB a minute to the store | 18 to 23 | met |
| An aggregator at 10 ms | 23 to 30 | missed |
| Servers as VictoriaMetrics | 1.7 to 1.9 times, without the controller | missed |
| A host's day in 1.5 and 0.4 core-seconds | 4.5 to 5.8, and 3.0 to 3.3 | missed |
| Held-out queries at twice VictoriaMetrics's speed, and no slow one slower | 1.84, 1.85 and 2.00 times. One is 8 to 9% slower in two runs. | missed |

**Worse than 0.3.0:** the first round of queries after a load has a p99 4 to 7% higher. At 500 queries a second, engines use 5 to 34% more processor time, and the median is 0.1 to 0.7 ms higher. A cluster is ready later after a day's backlog.
A day's rollout on four hosts costs the aggregator and the engine about twice as much. An agent with a day holds 3 to 6 MiB more.

## The final commit

abb9db08 and 0.3.0 ran the `links` row alone and alternately, under faults at 50 queries a second, with seeds 164501 to 164503. Each gave 6,024 answers, all right.

| | abb9db08 | 0.3.0 |
|---|---|---|
| p99, ms | 77.7, 62.6; 77.2, 74.6; 74.6, 70.7 | 72.7, 69.5; 73.9, 71.5; 70.6, 72.9 |
| Median | 2.3, 2.1; 2.3, 2.3; 2.2, 2.3 | 2.2, 2.1; 1.9, 2.0; 2.0, 2.1 |
| Engines' cores | 0.39, 0.38; 0.43, 0.29; 0.31, 0.46 | 0.28, 0.22; 0.25, 0.21; 0.26, 0.25 |
| Loading the day, s | 51; 40; 45 | 61; 61; 63 |
| Ready after that, s | 25; 60; 37 | 4; 2; 5 |

The first round is 4 to 7% slower than 0.3.0's in every run, [as it was slower before](dashboard-p99.md#the-whole-row). The second is from 10% faster to 4% slower.
Engines use 1.2 to 1.8 times the processor time, which includes their background work. Neither was traced.

## Over links, with 0.3.0 and VictoriaMetrics

Commit 8a1bfb87, with seeds 731901 to 731903. All three systems ran at once and took each load in turn: 20 s at 50 a second, and 7.5 s at 500.
Each Terrace gave 28,343 answers, all right. In the third run the machine's cores waited for its host 3.6% of the time.

| | 0.4.0 | 0.3.0 | Recording rules |
|---|---|---|---|
| p99 at 50 a second, ms | 55.1, 81.4; 67.3, 72.1; 70.6, 81.2 | 60.9, 78.9; 65.0, 68.1; 73.2, 67.3 | 241, 314; 226, 267; 267, 290 |
| Median | 2.2, 2.5; 2.3, 2.4; 2.4, 2.6 | 2.0, 2.3; 2.1, 2.2; 2.0, 2.1 | 2.5, 2.8; 2.5, 2.4; 2.6, 2.5 |
| p99 at 500 | 78.3, 66.8; 75.9, 76.4; 74.7, 93.3 | 68.8, 73.0; 73.5, 81.7; 68.9, 88.1 | 349, 330; 453, 357; 332, 577 |
| Median | 2.8, 2.9; 3.3, 3.1; 3.1, 4.1 | 2.3, 2.8; 2.8, 2.5; 2.4, 3.5 | 5.8, 6.0; 9.4, 7.5; 7.4, 14.1 |
| Cores at 500 | 1.83, 1.66; 1.90, 1.70; 2.07, 2.26 | 1.55, 1.58; 1.60, 1.45; 1.58, 1.69 | 7.1, 7.0; 7.2, 6.1; 6.4, 7.6 |
| Loading the day, s | 64; 66; 72 | 112; 104; 130 | 74; 64; 75 |
| Ready after that, s | 74; 72; 77 | 15; 5; 10 | 50; 52; 61 |

## Over links, with the first version

d78376a listens only on loopback, so the `links` row cannot start it. [A patch](last-comparison.patch) started it with `terrace up` and one engine, with a TCP relay on the switch.
Its answers cross the client's link of 500 Mbit/s. It has no TLS and no forwarding between engines, which favours it. It took the row's whole size.
The two versions ran alone and alternately, for 32 s at 50 a second, with seeds 842101 to 842103.

| | 8a1bfb87 | d78376a |
|---|---|---|
| p99 under faults, ms, counting rejected answers by their time | 93.8; 63.6; 61.7 | 702; 466; 484 |
| Median | 3.0; 2.3; 2.2 | 4.2; 3.0; 2.7 |
| Mbit/s to the client | 26; 23; 22 | 236; 194; 189 |
| Rejected by the checker, of about 1,600 | 0; 0; 0 | Not checked; 26; 29 |
| Loading the day, s | 130; 51; 30 | 227; 59; 62 |
| Ready after that, s | 82; 31; 42 | 112; 40; 30 |
| A rollout's day graphs, s | 17.2; 14.0; 13.5 | |
| Every step, s | 66.3; 51.2; 48.7 | |
| p99 meanwhile, ms. All 8,328 answers were right. | 90.6; 90.8; 70.2 | |

In the first pair the cores waited for the host 26 and 32% of the time, and d78376a's run reached its time limit while it was being checked.

Only four of the 55 rejected answers were kept. They are instant queries over windows of 6 or 24 hours, with six sources behind. Each states an error of 0, and is 0.006 to 0.07% outside what today's checker allows.
The cause was not traced, so this does not show that d78376a broke a promise of its own time.

## What a host costs

Commit 8a1bfb87, with seeds 731901 to 731903. Milliseconds of a core for a host and minute. Both releases and the peers ran over the same minutes. Each Terrace's 584 answers were right.
Only 8 of the 100 hosts also had a vmagent, and hosts differ in size, so the row with four hosts is the stricter comparison.

| | 0.4.0 | 0.3.0 | vmagent or VictoriaMetrics |
|---|---|---|---|
| Agent, 100 hosts with 30 minutes | 54, 52; 53, 54; 73, 56 | 127, 123; 118, 126; 130, 130 | 74, 70; 58, 65; 67, 73 |
| Agent, 4 hosts with a day | 80, 85; 74, 80; 67, 75 | 178, 167; 178, 159; 155, 146 | 65, 70; 75, 74; 64, 68 |
| Scraping | 272, 248; 328, 281; 283, 279 | 774, 788; 720, 815; 803, 924 | 190, 203; 184, 213; 221, 213 |
| Raw store | 34, 23; 34, 23; 36, 25 | 63, 72; 61, 74; 65, 77 | 36, 34; 33, 35; 36, 35 |
| Aggregator | 24, 26; 23, 30; 24, 27 | 24, 26; 23, 25; 26, 29 | |
| Engine | 5.4, 7.9; 5.2, 7.7; 5.3, 7.8 | 6.2, 13.6; 5.0, 13.0; 5.0, 13.7 | |
| Controller | 22, 22; 22, 24; 25, 25 | 104, 113; 96, 114; 110, 123 | |
| Raw store's MiB | 246 to 357 | 718 to 1,606 | 742 to 1,793 |
| Aggregator's MiB | 416 to 521 | 743 to 918 | |

| A rollout, in core-seconds for a host | 0.4.0 | 0.3.0 |
|---|---|---|
| A day on 4 hosts: agent | 5.83; 5.59; 4.49 | 6.28; 5.94; 4.85 |
| Aggregator | 3.30; 3.18; 2.97 | 1.56; 1.74; 1.46 |
| Engine | 2.38; 2.44; 2.19 | 1.25; 1.36; 1.21 |
| 30 minutes on 100 hosts: agent | 0.23; 0.25; 0.27 | 0.33; 0.35; 0.31 |
| Aggregator | 0.07; 0.08; 0.07 | 0.09; 0.10; 0.09 |

With 100 hosts the aggregator is cheaper than before, so the doubling may be a cost for each hour of history that four hosts cannot share. A day on many full hosts was not run.
In one profile of four hosts on a busy machine, writing the archive was 25% of the aggregator's time, and saving tiles 28% of the engine's. 0.3.0's rollout has no profile to set beside it.

Bytes to the store were counted on that busy machine with `ss -ti`, for four agents with TLS over two minutes, with seeds 731921 to 731923.
0.4.0 sent 23.4, 23.3 and 18.2 kB for a host and minute, and 0.3.0 sent 172, 162 and 125.
A first count, with eight agents and seeds 731911 to 731913, gave 30.4, 31.6 and 31.3 against 146, 153 and 153. It added up all 13 of the raw node's connections, and so counted the other roles' calls too.

## Unplanned queries

Commit c9e7874e and 0.3.0 alternately, each beside its own VictoriaMetrics, with seeds 953301 to 953303. All 288 answers of 0.4.0 were right.
So were 0.3.0's 192 in the last two runs. Its first reached the time limit during the check.

| | 0.4.0 | 0.3.0 |
|---|---|---|
| Tuned: times VictoriaMetrics's speed | 3.56; 3.79; 3.55 | 0.17; 0.16; 0.16 |
| Median, ms | 33; 30; 28 | 1,066; 1,038; 1,063 |
| Share of its processor time | 0.35; 0.31; 0.35 | 3.6; 3.6; 3.5 |
| Slower, of 17 | 4; 3; 3 | 17; 17; 16 |
| Held out: times its speed | 1.84; 1.85; 2.00 | 0.24; 0.35; 0.24 |
| Median, ms | 14; 16; 17 | 234; 212; 204 |
| Share of its processor time | 0.55; 0.54; 0.51 | 3.4; 3.0; 3.3 |
| Slower, of 15 | 3; 5; 4 | 15; 14; 15 |

The one slow query that loses is `native_mean`: 132 ms against 122 in the second run, and 117 against 107 in the third.

## Dashboards from raw samples

The same commit and seeds, on 150 full hosts. The runs had 44, 34 and 44 queries at 2 a second. All 15,252 answers of Terrace were right.

| ms | 0.4.0 | VictoriaMetrics | Prometheus |
|---|---|---|---|
| Median | 2.1; 2.2; 1.9 | 161; 21; 63 | 395; 60; 238 |
| Slowest | 4.1; 7.6; 8.9 | 1,827; 1,332; 1,053 | 17,751; 15,899; 16,017 |
| p99 at 500 a second | 4.1; 3.4; 3.4 | | |

## What went wrong, and what was not run

The tool rejected over a quarter of 0.3.0's answers at first: an instant result now carries the time asked for, and the checker knew only that rule. `--old` now chooses the earlier one.

The main figure has thin hosts, so it is not under full ingest. The rows `day`, `hosts`, `top`, `store` and `logs`, a takeover, and releases 0.1.0 and 0.2.0 were not run again.
[Earlier comparisons](figures-of-earlier-comparisons.md) has older figures.
