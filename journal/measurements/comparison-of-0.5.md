# The comparison of 0.5.0

Is 0.5.0 faster than 0.4.1 (fa30e3c4), than [the first version](baseline.md) d78376a, and than the peers?
The machine had 32 AMD EPYC cores and no other work, but rows ran side by side on separate cores. Its cores waited for their host up to 5% of the time.
Each commit ran its own build of the rig, except d78376a. [Performance](../../docs/performance.md) has the commands. A comma separates rounds, and a semicolon runs.

**Dashboards are about as fast as in 0.4.1, and a host costs about the same.** These are worse:

- Held-out unplanned queries take 16 to 17 ms at the median, for 14 to 16. On 2 cores the loss is larger. It was not traced.
- A rollout of 30 minutes on 100 hosts costs an aggregator 1.6 to 2 times as much, and an agent 1.2 to 1.6 times.
- With a day on four hosts, the aggregator at rest takes 102 to 117 ms, for 75 to 103. vmagent's figure rose in those runs too.
- The main figure was higher in all three of the last pairs, and lower in all six rounds of the first. The last pairs were not like for like.

## Over links

Commit 3992762c and 0.4.1 ran alternately on 24 cores, with seeds 550501 to 550503. Each gave 22,612 answers, all right.
VictoriaMetrics and vmalert ran only beside 3992762c, to save time, and shared the cores of its agents and aggregators. Later commits were not timed.

| | 3992762c | 0.4.1 | Recording rules |
|---|---|---|---|
| p99 at 50 a second, ms | 62.4; 85.1; 77.3 | 48.8; 74.1; 70.6 | 214; 345; 336 |
| Median | 2.4; 2.7; 2.5 | 2.4; 2.4; 2.2 | 2.5; 2.9; 2.7 |
| p99 at 500 | 65.7; 88.2; 78.2 | 70.2; 79.7; 80.3 | 319; 476; 430 |
| Cores at 500 | 1.91; 1.94; 1.86 | 1.75; 1.77; 1.82 | 5.6; 7.6; 7.3 |

Earlier, 87c5c562 and 0.4.1 each ran without a peer on 16 cores, with `--rounds 2 --phase 5s` and seeds 510101 to 510103. All answers were right.

| | 87c5c562 | 0.4.1 |
|---|---|---|
| p99 at 50 a second, ms | 90.8, 64.3; 72.5, 79.1; 69.0, 80.8 | 91.3, 84.7; 82.9, 88.4; 79.1, 83.4 |
| p99 at 500 | 66.2, 67.4; 68.5, 67.5; 77.3, 69.3 | 91.6, 90.3; 80.6, 85.7; 75.0, 56.7 |

## The first version

d78376a ran behind [the relay](last-comparison.patch) (without the patch's last hunk), with one engine and no TLS. It alternated with 820ae3b2 on 24 cores, with seeds 520201 to 520203.

| | 820ae3b2 | d78376a |
|---|---|---|
| p99 under faults, ms, counting rejected answers by their time | 76.1; 61.8; 71.9 | 792; 539; 597 |
| Median | 2.4; 2.4; 2.4 | 2.8; 3.7; 3.4 |
| Mbit/s to the client | 25; 26; 27 | 204; 232; 251 |
| Rejected by today's checker, of about 1,600. They were not traced. | 0; 0; 0 | 91; 21; 0 |

## What a host costs

Milliseconds of a core for a host and minute. 3992762c ran beside the last `links` runs, and 87c5c562 beside the first. Brackets have the peer over the same minute.

| | 3992762c | 0.4.1 in turn | 87c5c562 | 0.4.1 in turn |
|---|---|---|---|---|
| Agent, 100 hosts | 52; 56; 51 (74; 67; 65) | 55; 54; 51 (77; 66; 57) | 64; 63; 57 (70; 73; 63) | 62; 57; 60 (84; 68; 76) |
| Agent, with a day | 74; 89; 77 (68; 75; 76) | 76; 79; 68 (69; 67; 59) | 84; 84; 82 (91; 88; 64) | 88; 85; 90 (81; 72; 66) |
| Scraping | 265 to 469 (195 to 327) | 239 to 437 (153 to 222) | 276 to 409 (188 to 263) | 269 to 427 (185 to 290) |
| Raw store | 27; 26; 23 (32; 29; 28) | 22; 24; 32 (30; 32; 29) | 32; 33; 29 (31; 32; 30) | 28; 29; 33 (34; 32; 35) |
| Aggregator | 15.7; 18.9; 16.1 | 21.0; 20.1; 15.8 | 25.3; 22.0; 19.5 | 21.8; 17.8; 19.4 |
| Its MiB | 433; 424; 502 | 456; 453; 417 | 488; 551; 442 | 622; 559; 467 |
| Aggregator, with a day on 4 hosts | 102; 117; 117 | 84; 103; 75 | 118; 121; 106 | 110; 85; 90 |
| Engine | 6.9; 7.5; 7.2 | 7.6; 7.8; 4.3 | 7.8; 7.9; 7.1 | 8.6; 7.8; 7.2 |
| Controller | 20; 23; 22 | 20; 22; 21 | 21; 24; 20 | 24; 23; 24 |
| A day's rollout, core-s for a host: agent | 4.1; 4.4; 4.7 | 4.7; 4.0; 4.3 | 6.5; 7.5; 8.8 | 5.7; 5.3; 4.7 |
| Aggregator | 1.8; 1.8; 1.8 | 2.5; 2.1; 2.3 | 1.7; 1.9; 1.8 | 2.9; 2.7; 2.4 |
| A rollout of 30 minutes: agent | 0.22; 0.22; 0.25 | 0.18; 0.18; 0.16 | 0.20; 0.20; 0.22 | 0.20; 0.19; 0.18 |
| Aggregator | 0.08; 0.08; 0.10 | 0.05; 0.05; 0.05 | 0.08; 0.10; 0.09 | 0.06; 0.06; 0.05 |

## Unplanned queries

Each commit ran beside its own VictoriaMetrics, and all answers were right. a541afde had 150 hosts and 8 serving cores, with seeds 530301 to 530303. 87c5c562 had 100 hosts and 2, beside the first `links` runs.

| | a541afde | 0.4.1 in turn | 87c5c562 | 0.4.1 in turn |
|---|---|---|---|---|
| Tuned: times VictoriaMetrics's speed | 3.68; 3.91; 3.39 | 3.22; 4.19; 3.09 | 2.35; 1.64; 1.78 | 2.34; 1.95; 2.43 |
| Held out | 1.90; 1.55; 1.97 | 2.03; 1.79; 1.88 | 1.05; 0.88; 0.87 | 1.28; 1.00; 1.15 |
| Held out: share of its processor time | 0.58; 0.58; 0.55 | 0.52; 0.55; 0.53 | 0.72; 0.71; 0.73 | 0.62; 0.77; 0.62 |
| Slower, where it takes over 100 ms | 1; 1; 0 | 1; 1; 1 | 2; 3; 2 | 0; 2; 1 |

`native_mean` is the slow query that loses on 8 cores. On 2, `slow_share_now` lost in every run too.

## Rollouts

`far` ran at 820ae3b2, on a folder and on MinIO alternately, beside the runs of the first version. The folder's runs had the busier neighbour, which may be why they are slower. All answers were right.

| Every step, s | Folder | Bucket |
|---|---|---|
| A first rollout | 24; 26; 21 | 21; 19; 19 |
| Beside dashboards | 21; 28; 21 | 19; 18; 20 |
| With the aggregator killed | 22; 27; 22 | 24; 23; 23 |
| Dashboards' p99 meanwhile, ms | 45; 89; 45 | 25; 25; 51 |
| Just afterwards, of about 200 queries | 12; 21; 28 | 7; 10; 37 |

The kill comes 10 s after the day graphs, which is now near the end. It cost up to 21%, where the target is a fifth.

For `scaled`, two commits ran at once on 16 cores each, and swapped cores between runs, with seeds 540401 to 540403.
The answers of 27e3dcfe were right. Two runs of 820ae3b2 reached their time limit while they were being checked.

| | 27e3dcfe | 820ae3b2 |
|---|---|---|
| Day graphs, s | 22; 18; 22 | 27; 25; 26 |
| Every step, s | 90; 89; 92 | 158; 148; 138 |
| Into the fullest engine, MB | 119; 110; 100 | 197; 184; 166 |
| A real agent, core-s | 6.2; 6.0; 6.8 | 8.5; 8.7; 9.5 |

## 500 teams

Commit a541afde had all 32 cores, with seeds 530301 to 530303. All 17,985 answers were right, and the audits found no loss. An agent's round was made cheaper later, and that was not timed.

| | Each run |
|---|---|
| Built after, s | 211; 95; 113 |
| p99, ms | 75; 106; 86 |
| The second of four edits, s. The aggregator was killed 40 s in. | 10.2; 12.5; 14.4 |
| An agent, ms a minute | 383; 373; 432 |
| Four aggregators, and twelve engines, in cores | 1.9, 1.3; 1.6, 1.4; 1.8, 1.4 |
| The largest engine, GiB. The peak was not traced. | 2.2; 2.1; 11 |

## Not run

Prometheus was not timed again, nor were the rows `raw`, `day`, `hosts`, `top`, `store` and `logs`, or an agent's bytes to the store. [The comparison of 0.4.0](last-comparison.md) has the latest of some.
The main figure has thin hosts, so it is not under full ingest.
