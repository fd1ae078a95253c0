# Sums on a tie

## The problem

Summaries add tier by tier, so a sum's last digit differs from that of Prometheus's single pass. We first met this as 62.62 for 62.63
under `round`, and chose to document it. That was wrong: we took ties for accidents, and they are structural. A quiet service counts a few
events, and every host extrapolates them by the same factor, so ratios such as 7 in 10 come up exactly, again and again. Two reports settled it:

- With 99 of 100 requests under 0.1 s and the other over 2.5 s, the p99 read 2.5 for 0.1 at 82 of 905 points, with an error of 0.
- An increase of 55, served from a planned rate, read 54.99999999999999, and an alert on `>= 55` did not fire.

## Options

1. **Go to raw near a jump.** Not built. One tie among 500 services sends a step to raw, which on a large fleet is refused, and the table below shows how common ties are.
2. **Carry each sum's compensation through the tiers,** as a float32 beside the float64. Built in a2822c1, and taken back by the next commit.
3. **One rule on every path:** an operator with a jump takes sums within 1e-11 to be equal. Chosen.

`go test -v -run TestTiesFall ./internal/planning/planner` runs 8 hosts and 12 services, mostly quiet, through agents, two shards and an engine,
for 181 steps. Its thresholds are put where ties are, so the shares say nothing of real dashboards.

| Points that differ between summaries and raw | Of about | Before | Compensation | The rule | The rule, against plain Prometheus |
|---|---|---|---|---|---|
| Two classic quantiles | 4,344 | 44 | 0 | 0 | 14 |
| A native quantile | 2,172 | 11 | 11 | 0 | 1 |
| Six comparisons | 4,858 | 267 | 0 | 0 | 191 |
| `floor` and `ceil` | 4,344 | 26 | 0 | 0 | 1 |
| `round` and `%` of an increase served from a rate | 4,344 | 721 | 728 | 0 | 1,258 |
| Three rankings | 2,353 | 16 | 2 | 0 | 4 |
| `changes` of a subquery | 2,172 | 94 | 0 | 0 | 35 |
| `count_values` | 2,065 | 1,076 | 0 | 0 | nearly all: its label has 12 digits |

| Cost | Before | Compensation | The rule |
|---|---|---|---|
| That test's bytes into aggregators, with one series a group on most hosts | 2.92 MB | 2.95 MB | as before |
| Its bytes into the engine | 0.91 MB | 1.15 MB | as before |
| Its bytes in the engine's memory | 0.66 MB | 0.83 MB | as before |
| An agent's block of 60 groups and 60 panes, three series a group | 33.2 kB | 47.6 kB | as before |
| Decoding and merging 250 of those | 28 ms (24 to 32) | 43 ms (32 to 49) | as before |
| A day's p99 of 500 services, from summaries | 89 ms (76 to 94) | not measured | 74 ms (67 to 89) |
| A p99 by service, from raw | 15 ms (13 to 19) | as before | 19 ms (17 to 21) |
| The same by host too, so that nothing is summed | 30 ms (29 to 31) | as before | 48 ms (38 to 51) |
| `topk(5, rate(...))`, from raw | 7.3 ms (5.9 to 7.7) | as before | 9.0 ms (7.1 to 11.8) |

Times are medians and ranges of five runs on one core of an overloaded machine, so the day's p99 shows only that the rule's cost is lost in the noise.
They come from `BenchmarkDecodeAndMerge`, `BenchmarkDashboard` and `BenchmarkTiesFromRaw`, whose samples are in memory.

## Why the rule

Compensation did better than we had guessed. It matched Prometheus wherever a float sum is read as it was stored, and for 26 to 44% more bytes,
where we had expected twice as many. But it pays those on the critical path for every query, and leaves native histograms, an increase served from a rate and
ties in a `topk` as they were. It cannot help a long window served from a memo, or blocks from an older node. And what it reproduces is noise:
Prometheus's own answer on a tie flickers from step to step.

The rule costs no bytes and no format. Its price is the last column: on a tie Terrace may differ from a Prometheus server, even from raw.
The answer is the one that Prometheus gives for sums 1e-11 away, and the definition of exact allows 1e-9. Prometheus's own test suite passes
unchanged, against an engine without the rule.

## How, and what we discarded on paper

The Prometheus engine has no hook in its operators, so `dialect.SettleTies` rewrites the tree, for raw, for agents and for what stands above summaries.

- **Rounding every sum** would make `(sum(a) > 0) / sum(b)` miss 1 wherever one side is rounded and the other is not, and rounding thirds makes new near-misses.
  So an order comparison moves only its threshold, which costs nothing when that is a constant.
- **Lowering a quantile's rank by 1e-11** needs no new function, but returns 0.099999999999 for 0.1, and the error grows as the bucket gets emptier.
  So a count that ties is raised to the rank. The kernel does that with one subtraction for each histogram.
- **Applying the rule to every value** would hide a millisecond between two timestamps. It applies only above sums.
- **Rankings and `==` need ties to be transitive,** so they round to 12 digits. Two sums a digit apart then fall on different sides of a rounding
  edge about once in 10,000 to 100,000 ties (estimated, and not seen in the test).
