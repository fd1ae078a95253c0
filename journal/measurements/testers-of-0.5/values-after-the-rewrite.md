# Values after the rewrite of evaluating and merging history

One find: an aggregator passes its ceiling. No wrong value, no missing or extra series, and no crash.
The commit was b31c2468. The find and two runs of values were repeated at 99179db6, which has the same model, execution and storage.

## Find: pages of buckets take an aggregator past its ceiling

**It breaks B5, M1 and M3. It is new since 0.5.0.** The script is `pages-pass-the-aggregators-ceiling.py`, and takes about 20 s.

Four hosts have 20 routes, each with a native histogram of 240 buckets. A route has one request a minute, and a burst every three hours.
All routes but one ended three hours ago. One quantile by route is installed. The aggregator has `--memory=64MiB`, so its ceiling is 128 MiB.

| Build | Most private memory, MiB |
|---|---|
| This one | 152, 164, 177, 184 |
| This one, with no bursts (the control) | 80, 82 |
| 0.5.0 | 84, 87 |
| A trial with `ample` at most 16 MiB | 80 to 87, in five runs |

The cause has three parts. Pages came with d686ca55.

- `NewMerger` sets `ample` to a quarter of `limit`. That is one pane's cap times all the merge's times, so it far exceeds the node's memory. The journal's "stops at a quarter of the cap" bounds nothing.
- `rowsFor` makes 128 bytes for each page at every time. One burst raises `mostBuckets`, and so allows all the pages. A cell of about 60 bytes then costs up to 4 KB.
- `merge.take` charges only after a whole block is added.

Swaths are sized by the groups that are live at the install, so ended routes make a block that is long and wide.
With 26 routes it does not show, probably because the agent then cuts its reply.

It showed only at 64 MiB. The most at `--memory=256MiB` was 293 of 320 MiB. At the default it was 1,707 of 2,112 MiB.
All runs had four cores. More cores allow more merges at once, and may pass those ceilings too.

The trial built its history in 3 s, where this build took 8 to 12 s. Three of its runs shared their cores with a compilation, and had not finished in 30 s.

## What held

`fuzz-history.py` writes the same untidy data to each build and to a real Prometheus, and installs up to 57 queries.
It compares every point of two graphs for each query with `source=store`, and the store with Prometheus. That was over 9 million points on the new code.

- Floats: resets, staleness markers, NaN, infinities, negative zero, tiny and huge values, and integers of many widths.
- Times: intervals of 5 to 120 s, jitter, gaps, runs of lengths around 8, 16, 32, 64 and 128, and series whose times differ in one sample.
- Native histograms: sparse, wide, negative, gauges, changing schemas, zero thresholds and custom bounds. Classic ones too.
- Sums, counts, extremes, rankings, sketches and deviations, with windows of a minute to a day, over 2 to 40 hours of data.
- Agents with 8 MiB and aggregators with 64 MiB, one service with 7,500 short pods, two regions, late half hours, live writes, and kills during the build.
- Builds: the usual one, `-tags purego`, those two mixed, and 0.5.0. Not every scene ran on every build.
- Under emulation, a whole cluster gave right answers on arm64, and so did the usual binary on a processor with no AVX.
- By reading, each instruction in the assembly is covered by the features that its package asks for.
- The three packages' tests pass with `-tags purego`.

Two differences came from the script, and it now avoids them.
Twice Prometheus showed a histogram that the store had ended. The marker was the first of its series in a request, and the difference went once it was sent earlier.
One sum that cancels gave 0 for -4e-16, which is within the contract.

## Leads

- On a processor without AVX-512, tests run only the loops in Go, and do not say so. No test or CI step builds with `-tags purego`.
- `short-jobs-with-histograms.py` has many short jobs. In one form of it an aggregator took 1,648 MiB, where 0.5.0 took 887. In another, the Go runtime had mapped 814 MiB under a ceiling of 320, mostly untouched. With transparent huge pages always on, that might count.
- Once, an install just after all nodes were ready failed with "no controller can serve" and a refused connection. It did not repeat, and the logs were not kept.
- Not tried: HA pairs, `$__range` windows, regions of three or more shards on purpose, and `GOAMD64=v3`.
