# Sliding windows: a step's cost and the window's length

## The problem

A day of `quantile_over_time(0.95, x[1d])` for 60 series took 100 s of processor time on a cluster. Fifteen functions had kernels
(`evaluating-panes.md`). All others went through the whole window at each step, and so did any series with one NaN, any sum under
a comparison, any native histogram and any subquery. Their live panes had no memos, and read the day again every ten seconds.

## Measured

`go test ./internal/execution/evaluate -run - -cpu 2 -benchtime 1x -bench 'Windows/././(hour|live)'`: 60 series, 15 s apart, with jitter, gaps
and restarts, and a pane every 10 s. History is one call for an hour. Live is 144 calls for one pane each, and includes making the memos.
Figures are µs of processor time for a series and a step, 786a945 → 2c9572f, as medians of three runs (the new ones of two rounds each).
The machine had 32 cores and a load of 20 to 300. Runs of one build differ by up to three times in the smallest figures, so only larger changes mean anything.

| Input | History, 5m | History, 24h | Live, 5m | Live, 24h |
|---|---|---|---|---|
| `rate(counter[W])` | 0.089 → 0.06 | 0.3 → 0.18 | 1.4 → 1.5 | 5.4 → 4.5 |
| `increase(counter[W])` | 0.067 → 0.041 | 0.13 → 0.28 | 1.1 → 1.4 | 4.4 → 4.3 |
| `irate(counter[W])` | 0.068 → 0.1 | 0.33 → 0.35 | 1.5 → 1.3 | 96 → 7.8 |
| `resets(counter[W])` | 0.055 → 0.034 | 0.15 → 0.19 | 0.91 → 1.3 | 3.9 → 4.2 |
| `delta(gauge[W])` | 0.05 → 0.094 | 0.089 → 0.064 | 1.2 → 1.5 | 3.9 → 3.8 |
| `idelta(gauge[W])` | 0.057 → 0.072 | 0.56 → 0.42 | 1.4 → 1.5 | 99 → 7.6 |
| `changes(gauge[W])` | 0.068 → 0.056 | 0.59 → 0.48 | 1.2 → 1.9 | 110 → 8.5 |
| `count_over_time(gauge[W])` | 0.046 → 0.044 | 0.075 → 0.072 | 1.1 → 1.4 | 3.4 → 3.6 |
| `present_over_time(gauge[W])` | 0.051 → 0.042 | 0.15 → 0.11 | 0.99 → 1.3 | 2.5 → 3.6 |
| `first_over_time(gauge[W])` | 0.048 → 0.074 | 0.13 → 0.1 | 1.1 → 1.3 | 2.8 → 3.1 |
| `last_over_time(gauge[W])` | 0.047 → 0.051 | 0.083 → 0.092 | 1.2 → 1.5 | 2.5 → 3.7 |
| `min_over_time(gauge[W])` | 0.066 → 0.12 | 0.12 → 0.13 | 1.7 → 1.8 | 3.2 → 3.9 |
| `max_over_time(gauge[W])` | 0.094 → 0.099 | 0.1 → 0.15 | 1.3 → 1.8 | 3.4 → 4.5 |
| `sum_over_time(gauge[W])` | 0.19 → 0.22 | 0.17 → 0.16 | 1.4 → 1.7 | 3.6 → 4.1 |
| `avg_over_time(gauge[W])` | 0.18 → 0.21 | 0.15 → 0.22 | 1.4 → 1.6 | 4.5 → 4.2 |
| `ts_of_first_over_time(gauge[W])` | 0.23 → 0.053 | 0.8 → 0.087 | 1.5 → 1.5 | 110 → 3 |
| `ts_of_last_over_time(gauge[W])` | 0.15 → 0.041 | 0.57 → 0.093 | 1.3 → 1.4 | 100 → 3.4 |
| `ts_of_min_over_time(gauge[W])` | 0.35 → 0.13 | 29 → 0.67 | 1.8 → 1.8 | 140 → 8.3 |
| `ts_of_max_over_time(gauge[W])` | 0.35 → 0.16 | 27 → 0.54 | 1.7 → 1.8 | 140 → 7.7 |
| `quantile_over_time(0.95, gauge[W])` | 6 → 0.39 | 1,600 → 1.2 | 5.5 → 2.3 | 1,800 → 21 |
| `mad_over_time(gauge[W])` | 5.2 → 0.89 | 2,100 → 5.7 | 5.5 → 3.3 | 2,600 → 940 |
| `stddev_over_time(gauge[W])` | 0.61 → 0.51 | 86 → 0.97 | 1.8 → 2 | 200 → 9.9 |
| `stdvar_over_time(gauge[W])` | 0.6 → 0.57 | 89 → 1.1 | 2 → 2.6 | 180 → 9 |
| `deriv(gauge[W])` | 0.74 → 0.62 | 130 → 1 | 2.2 → 2.1 | 230 → 9.1 |
| `predict_linear(gauge[W], 3600)` | 0.68 → 0.73 | 110 → 0.93 | 2.2 → 2.3 | 230 → 9.3 |
| `double_exponential_smoothing(gauge[W], 0.1, 0.1)` | 0.28 → 0.29 | 36 → 2.2 | 1.3 → 1.8 | 150 → 22 |
| `avg_over_time(gauge[W]) > 12` | 0.26 → 0.26 | 26 → 0.72 | 1.4 → 2 | 120 → 8.4 |
| `predict_linear(gauge[W], 3600) < 12` | 0.76 → 0.67 | 120 → 0.99 | 1.9 → 2.7 | 230 → 9.2 |
| `rate(native[W])` | 1.3 → 1.7 | 57 → 7.2 | 13 → 15 | 1,900 → 100 |
| `max_over_time(rate(counter[5m])[W:1m])` | 0.45 → 0.091 | 10 → 0.77 | 7.4 → 2 | 390 → 11 |
| `quantile_over_time(0.95, rate(counter[5m])[W:1m])` | 1.5 → 0.18 | 330 → 1 | 9.5 → 2.6 | 730 → 13 |
| `max_over_time((rate(counter[5m]) * gauge)[W:1m])` | 0.66 → 0.73 | 13 → 14 | 17 → 20 | 930 → 920 |
| `rate(counter[W]) * avg_over_time(gauge[W])` | 0.87 → 0.96 | 1.3 → 1.2 | 13 → 14 | 67 → 70 |
| `gauge * quantile_over_time(0.5, gauge[W])` | 5.6 → 1.1 | 1,300 → 2.1 | 14 → 13 | 1,800 → 36 |
| `gauge > 3 * stddev_over_time(gauge[W])` | 1.1 → 1.2 | 94 → 96 | 10 → 11 | 210 → 280 |

The whole day of the quantile (`Windows/^quantile_over_time.*gauge/24h/day`) takes 0.62, 0.64 and 0.65 s. At 786a945 it took 720 s, in one run on this data and this busy machine.
On a cluster, `BenchmarkBesideHistory` in `test/unplanned` builds that day and three other summaries in 4.7 s, in one run.

What still grows with the window is one pass over its samples for each call of history, or for each memo. The exceptions are listed at the end.

## The choices

**One fold for all that is associative.** Sums, extremes, variance, regression and Holt's smoothing each describe a stretch of floats by a few
numbers, and join two descriptions. The two-stack window never subtracts, so 1e30 or a NaN leaves no trace once it is out.
Running sums of x and x² were not built: at a level of 1e12 with a spread of 1 they have no digit left. The moments are measured from the stretch's
first float, and joined by Chan's update. The older stack has an entry for each step's start, not for each float as before: at 80 bytes a float,
a day at ten samples a second would have been 69 MB.

**Quantiles by a band of ranks.** Most of a day's floats are in every window of a call. Each of the k others moves the quantile by one rank at most,
so two selections keep about k of the common floats, and a Fenwick tree counts those and the rest. Not built: a sorted slice, whose moves grow
with the window, and a sketch, which is not exact.

**Memos hold a gist.** That band is also what a live pane needs, at about 1 KiB a series. Each kernel says what it needs of the window's middle:
a band, moments, a count of changes, the float before the last. The sample store's format did not change, so a memo is made from the samples,
every 12 minutes. If a series speeds up until the band is too narrow, the kernel declines and the call runs again without memos.

**Order matters only near a tie.** Under a comparison, a sum used to be made in Prometheus's order at every step. Now a kernel says how far
off it may be, 1e-12 of the magnitudes, and Prometheus's function is called only if the threshold is that near. The same goes for a result that near to zero,
a window of up to 32 floats, and a regression whose own rounding error is large. The new functions joined the rule of `sums-on-a-tie.md`.

**A subquery of one series is a pipeline.** Its values take the place of samples, so kernels and memos apply unchanged, and nothing is held for
the Prometheus engine. `[24h:1m]` over 750 series used to reserve 42 MiB, and now reserves nothing.

**A histogram's rate looks at its ends and its resets.** Prometheus's function gets only those, with times that make it extrapolate by exactly 1.
A memo keeps no others. The first step alone took history from 45 to 6 µs and left a live pane at 1,500 µs. The memo took that to 100.

## Wrong guesses

- **"NaN and infinities need Prometheus's function."** Only `changes`, the extremes and the order of ranks needed a line for them. What does need it is a finite float so large that a sum may overflow.
- **"An exact rank gives the same bits."** Prometheus's sort is not stable, and 0 equals -0. The eleventh seed found a quantile of the other sign. A zero among floats that include -0 is now declined.
- **"The property test covers it."** Of ten planted bugs it caught six. A band that is too narrow, a burst of samples far back, and series that merge in a subquery each needed a test of their own.

## What still costs the whole window

- A long sum, variance or trend under a join with a comparison or a subtraction, such as a z-score, or under a function such as `abs`. Only the Prometheus
  engine knows how near the tie is there, so each step is added up in order, unless the floats of a sum are small integers.
- A series that stays on its threshold, such as a constant 0.1 under `avg_over_time(x[1d]) > 0.1`.
- A subquery of a join, an aggregation or a function such as `abs`, which the Prometheus engine evaluates.
- Live panes of `mad_over_time`, and of a series with a NaN or an infinity in its window. Their history slides.
- Native histograms under anything but `rate`, `increase` and `delta`, and live panes of `delta` of them.
- `rate` adds a window's resets in order, so its step grows with their number.
