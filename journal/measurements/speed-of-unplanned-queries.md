# The speed of unplanned queries, beside VictoriaMetrics

## The problem

The target for a first asking on 150 full hosts is five times VictoriaMetrics's speed at the median, on a third of its processor time, and slower on no query that takes it over 100 ms.
A throwaway prototype had given 4.4 times on other queries. The real path had been compared only with Terrace's own store.

`go run ./test/compare run incident --hosts 150` gives each system the same 8 cores. For Terrace those hold all 150 agents, both aggregators, the engine and the store.
These are three runs of each commit in turn, on an idle 32-core AMD EPYC, with new data each time. All 96 answers of each run were right.

| | Before, 4f53694 | After, c51f603 |
|---|---|---|
| Tuned set: times faster at the median | 1.44, 1.59, 1.88 | 1.66, 1.84, 1.73 |
| Its processor time for one pass | 11.2, 10.6, 10.1 s | 8.3, 8.0, 8.4 s |
| As a share of VictoriaMetrics's | 0.71, 0.64, 0.70 | 0.55, 0.59, 0.56 |
| Held out: times faster at the median | 0.61, 0.64, 0.60 | 0.69, 0.78, 0.65 |
| Its processor time for one pass | 6.5, 6.5, 5.9 s | 5.2, 4.9, 6.1 s |
| As a share of VictoriaMetrics's | 1.02, 1.08, 1.08 | 1.00, 0.90, 1.00 |

All three targets are missed. The gain in processor time on the tuned set is clear, that on the held-out set is small, and the tuned median moved by less than it varies.

## The floor

The cheapest query that asks all agents takes 17 to 20 ms. That is up to 1 ms of a core for each agent, at both ends of its call, for a few dozen samples. VictoriaMetrics's median is 104 to 113 ms
on the tuned set, and 42 to 47 ms on the other. So five times needs 21 ms and 9 ms: an evaluator that cost nothing would barely reach the first, and could not reach the second.
The rig sets this floor, since 150 processes take turns on 8 cores. On hosts of their own the agents' part runs at once.

An hour's p99 reads 330,000 samples on an agent, for about 230,000 steps of series. At an estimated 3 ns a sample and 4 ns a step, that is 2 ms. It takes about 10.
The profile of six such heavy queries is flat: the rate's loop has 6%, copying the head's samples 5%, adding to sums 4%, merging segments and comparing their keys 5%, and unpacking 3%.

## What each change gains

Six clusters of 16 agents ran side by side, each with one more change, on a machine with a load of about 100. The figures are milliseconds of a core for the queries named, from one run.
Builds that could not differ on a query differed by up to a tenth, and once by a sixth.

| Commit | Change | Queries | Before | After |
|---|---|---|---|---|
| 2501999 | Inner sums are added up as their series are read | The three with `topk` over `sum by`, on an agent | 12.4 | 6.9 |
| bcde30e | A series is matched before its samples in the head are copied | Two with a narrow selector, on an agent | 6.4 | 5.9, within the noise |
| 6639a2f | No goroutine to watch a short evaluation, and no clock reads for each series | An hour's p99, on an agent | 10.5 | 9.8, within the noise. The clock had 2% of the profile. |
| 1736754 | Rates of native histograms reuse their memory | The native p99, on an agent | 5.4 | 4.7 |
| f6dbd05 | A small heap may make 64 MiB of garbage between collections | All 17, on the aggregator | 332 | 219 |

The last does nothing for an aggregator whose heap is over 32 MiB already, as with a plan for a large fleet.

**Inner sums.** The obvious way is a builder for the inner aggregation. But it adds in the order of the store's keys, and Prometheus in the order of labels, and a last bit can tip a comparison above it.
A compensated sum is exact in any order if the count squared, times the ratio of the largest term to the least, is under 2^52. So each group tracks those, and a call that cannot show it runs again the old way.
The total takes the labels of its first series, so the expression is not rewritten, and `limitk` still meets the groups in Prometheus's order.
Planned summaries do not use it: one NaN would make each of their calls run twice, without memos.

## Wrong guesses

- **Decoding is half of an hour's p99.** Reading series was 9% of the agents' time over the tuned set, and evaluating and adding them 20%.
- **Parsing is the fixed cost of a fan-out.** It is 3% of an agent's time for a cheap graph. System calls are 20%, and allocating and collecting about 28%. A cache of parsed inputs would not help a first asking anyway.

## What is left

- A cheap graph still refreshes more slowly than it first ran. Asking what has changed is a round, and rounds call agents at 2,000 a second after the first 32, which is 21 ms for 75 agents.
  That pace keeps a real network from dropping packets, so it stayed.
- The median query of the tuned set spends about a third of its time on the fixed cost. Cheaper calls would gain more than a faster evaluator.
- Sums of native histograms over many groups are twice as slow as in VictoriaMetrics, which stores their buckets as floats.
- An idle `up == 0` now asks every agent. On 12 agents its median was 6.8 ms, against 1.9 ms at 786a945, 2.0 ms at 3e0808c, and 1.6 ms with `source=store`, over 100 requests to each in turn.
  An earlier report of 7 ms at 3e0808c against 4 ms did not show in that run.

## The figures at e16e3ca

That commit sent every unplanned query to all agents, which is [no longer the default](../decisions/unplanned-queries-stay-on-the-store.md).
The first table is from [`terrace-fleet incident`](figures-of-the-parts.md#timing-an-incidents-queries).

These are for 150 hosts of 1,500 series over loopback, with the embedded store and no live writes. The 32-core AMD EPYC machine had a load of 50 to 100 from other work.
The agents' times are medians of three first askings, and the release's are single runs.

| Query | Release 786a945, from the store | From the agents | A refresh |
|---|---|---|---|
| An hour of p99 by service, over 10 minutes | 14,944 ms | 189 ms | 80 ms |
| The ten hosts with the worst p99, now | 1,375 ms | 61 ms | |
| An hour of the five busiest hosts | 893 ms | 69 ms | 47 ms |
| An hour of p99 by region, from native histograms | 657 ms | 78 ms | 52 ms |
| An hour of `stddev` of one series a host | 8 ms | 36 ms | 54 ms |
| Median of the 17 queries up to an hour, and the slowest | 913 and 14,944 ms | 53 and 189 ms | |
| The same for the 15 held out | 180 and 8,434 ms | 19 and 196 ms | |

Asking every agent costs about 10 ms here, and asking what has changed about 45 ms. So a query that reads only a few series of each host is slower than it was from a store this small.

One agent takes about 0.1 s for a day's p99 over 960 buckets. With four clients asking for such graphs without a pause, four agents used 4.5 to 5.0% of a core
in their worst minute, and at most 38 MiB.

### Beside VictoriaMetrics

    go run ./test/compare run incident --hosts 150

Each system has the same 8 cores of an idle 32-core AMD EPYC, and VictoriaMetrics has no cache of results. Terrace's 150 agents share those cores with all its other nodes.
The hosts have 1,500 series and 85 minutes of history, and nothing is written meanwhile. Each cell has three runs, in which a query's time is the median of three first askings.
Every answer of Terrace was right: by the checker, or by the raw store for the 7 queries that the checker has no rule for.

| | Target | The 17 tuned queries | The 15 held out |
|---|---|---|---|
| Times faster, at the median | 5 | 1.66, 1.84, 1.73 | 0.69, 0.78, 0.65 |
| Share of its processor time | a third | 0.55, 0.59, 0.56 | 1.00, 0.90, 1.00 |
| Slower, of those that take it over 100 ms | none | 2, 2, 1 | 1, 1, 1 |
| Slower, of all | | 7, 7, 6 | 8, 8, 8 |

All three targets are missed. On these shared cores, asking 150 agents takes 15 to 20 ms however little they read, and VictoriaMetrics answers a third of the queries in 10 ms or less.

| Query | Terrace, ms | VictoriaMetrics, ms |
|---|---|---|
| The p99 by region, now | 54, 54, 69 | 477, 550, 552 |
| The ten hosts with the worst p99, now | 99, 80, 90 | 522, 440, 581 |
| An hour of p99 by service | 303, 311, 320 | 1,153, 1,187, 1,074 |
| An hour of one service's p95 by route | 136, 112, 137 | 129, 111, 113 |
| Half an hour of the mean by service, from native histograms | 224, 197, 257 | 106, 108, 127 |
| An hour of `stddev` of one series a host | 25, 26, 28 | 4, 3, 3 |

### Beside the dashboard, under faults

    terrace-fleet run --hosts 150 --rate 50 --duration 100s --unplanned 0.05 --within 40s --fault 40s:stop:agent:1%:40s --fault 60s:kill:aggregator

In one run on that busy machine, with live writes and ranges up to an hour, none of 4,973 queries was refused or wrong. The checker compared the data of 84% of them.
The slowest of the 230 unplanned queries took 678 ms, and the slowest planned one 53 ms. The busiest agent used 1.1% of a core for all its work, and 24 MiB.
There was no run without the unplanned queries to compare with.
