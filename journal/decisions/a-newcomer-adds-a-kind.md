# A newcomer adds a kind of summary

Can someone who has read only the README and [the design](../../docs/design.md) explain failover, and extend Terrace?
A model played that newcomer: a Go engineer who knows Prometheus. No person has tried it. The model also made the changes
below, so no fresh reader has tried the mended page.

## Why a failover cannot count a host twice

This was written before any code was read:

> Nobody sends increments. The engine asks for the whole value of a shard at a time, has one slot per shard, fills it from
> one reply, and overwrites the pane. A host's shard is written in the log, not in an aggregator, so the replacement sees
> the same set. Inside the shard a host comes from one agent or the stand-in.

The code agrees. The page left four doubts, and now speaks to each.

| Doubt | What the code does |
|---|---|
| A host may write through two agents, and the aggregator "merges one pane from each agent". Is it then in both? | `regroup` in `sourcetable.go` gives each source to one agent, and the request names the sources to evaluate. |
| If a region is merged first, the engine has no "one place for each shard". | `children` in `regions.go` makes the region's shards one child. Another merger, or the engine itself, starts that merge afresh. |
| Can half of a reply be merged before its sender dies? | `GatherSome` adds only what a `Fetch` has returned. |
| Can a source change shard? | No, by `placement` in `shards.go`. |

## Serving avg from one summary

The new kind kept a count and a sum for each group. It was an exercise, and is not in the product: it leaves native
histograms to raw samples, and does not notice terms that cancel. A sum and a count handle both.

It took one new file and eight others: `plan/summary.go`, `fragment/cut.go`, and in `model/summary`, `accumulator.go`,
`codec.go`, `cost.go`, `read.go`, `read_blocks.go` and `partials.go`. Three test files changed too.
The page's four steps were right. All the trouble was in its last paragraph, about kinds with several numbers.

| What misled | What showed it |
|---|---|
| A case in `fill`, beside that of `stddev`, led to `valueOf`. That read any unknown kind as a variance, and gave NaN. | The comparison with Prometheus |
| `valueOf` read only a group's first cell. That is right for `stddev`, which no plan has and nothing regroups, but the page held it up as the example. | The same test |
| "If a read can merge several of its partitions" sounded optional. The planner may partition any kind. | **No test that the page names.** With 200,000 groups declared, the summary had four partitions, and `avg by (region)` was empty, with status `success` and error 0. |
| With partitions returning cells, the answer was still empty. `partials.Merge` had an empty body, since no kind had needed it. | Only the cluster |
| `ValidSketches` checked another engine's cells as quantile sketches, whatever their kind. | Reading the code |
| A comment in the planner said that sketches of different partitions are not merged. `partials.go` merges them. | Reading the code |
| The page's `curl` had no `time`. The summary gave 1.2357 and the store 1.2375, evaluated 19 seconds apart. The page's own exercise hides this, since `group` is always 1. | `evaluated_at` |

None of these gave a wrong answer for a kind that plans have.

In the end, on the demo with four engines, `source=summary` and `source=store` gave the same 1,472 points for eight range
queries, to a relative 2e-15. They covered the installed grouping, two coarser ones and a `topk`, each on a whole summary
and on a partitioned one.

## What changed

- A partial read returns the cells of any kind that has only cells, and they are checked as that kind. A new kind needs
  nothing in `partials.go` or `read_blocks.go`.
- `fill` refuses a kind that it does not know, and `fromCells` takes the function that reads a group out.
- `stddev` reads all of a group's cells, so it is safe to copy.
- `TestEveryKindReadsTheSameRegroupedAndPartitioned` runs over `kinds`, so a new kind is in it without being listed.

Then `avg` was added again. It took the new file and six others, and the cluster gave the same 1,472 points. Six mistakes
were made in turn: no case in `newAccumulator`, `checkCell`, `fill`, `contentBytes` or `PaneBytes`, and reading only the
first cell. `go test ./internal/model/summary` failed for each.

One table of kinds was considered and not built. It would gather those five switches, but would rewrite the decoder's and
the planner's paths for every kind, and would not have found the empty answer. The test does.

Two names misled a little: `Table.Sketches` and `ValidSketches` stood for the cells of any kind. They are now `Cells` and `ValidCells`.
