# Quantile sketches: sparse exponential buckets that never lose resolution

## The problem

An answer must state a worst-case error, and must not depend on how series were split among agents. Most cells are tiny:
an agent often has one value for a group. A few are large: an hour's roll-up has hundreds of buckets.

## The structure

This was chosen by argument, and the others were not built.

| Option | Why not |
|---|---|
| t-digest | No bound. |
| KLL | Its bound is on rank, and random. A p99 could be the maximum. |
| A sketch that merges buckets when it is full | The error would then depend on the data, and could pass the query's target unseen. |
| Prometheus's native histogram | No place for NaN, which `quantile` sorts first. 168 bytes before its first bucket. |
| **Sorted bins of (bucket, count)** | Chosen. One value takes 7 bytes, and counts can be subtracted exactly. |

Prometheus blends two neighbouring values, so the bucket of one rank is no bound: for {1, 1000} at 0.99 the answer is
990. A read blends the edges of both buckets. Each edge is widened by 1e-13, so the bound does not rest on `Log2` and
`Exp2` rounding alike on every machine.

## Reading fast

The first read path (a0e5719) kept a growing sketch for each series, and found each bin by a guess or else a binary search.
The guess was that merging is cheap next to decoding. In fact a 1-hour window allocated 19 MB, as 500 sketches grew a bin
at a time. Now a read sorts cells by series, and folds all series through one sketch, which soon has every bucket in
use. Only a range whose windows overlap keeps a sketch for each series, and slides it by adding and subtracting panes.

500 groups, 20 log-normal values a minute each, scale 6, 4 cores of a busy machine (`BenchmarkWindows/pooled`):

| Read | A sketch for each series | One sketch for all |
|---|---|---|
| 1-hour window | 17 ms, 19 MB | 2.4 ms, 0.5 MB |
| 24-hour window | 43 ms, 30 MB | 19 ms, 0.9 MB |
| 1-hour window at 1,440 steps (slides in both) | 301 ms | 227 ms |

A dense array of counts would add faster still. It was not built, because one value of 1e-300 beside one of 1 would make
a group's array half a megabyte.

## Predicting memory

The planner cannot see how widely values will spread, so the formula assumes 16 octaves, evenly filled. For such data it
is 3 to 12% above what a builder holds. For the narrower data above it is 29 to 48% above what an engine holds. Wider data
can outgrow the reservation, and then the summary fails visibly.
