# Shards evaluate a pass ahead of its merges

Code paths are under `internal/`. [The timings](../measurements/a-days-rollout-timed.md) are apart.

## The problem

On 40,000 agents a day's first pass took five times its limit, while [every role was 39 to 88% idle](../measurements/where-the-fleets-time-goes.md).

A shard evaluated a swath only when a merger asked for it. An engine had 12 pulls under way, and 3 for a strand. A pull ended with the slowest of 355 shards, two merges and a paced link.
So each shard waited for all others, and for work that was not its own. A study of 5524e0d2 counted these bounds by reading:

| Bound | First pass |
|---|---|
| Agents' cores | 170 to 230 s |
| Aggregators' cores | 235 to 320 s |
| The largest strand. One of its swaths took all three places, and the next then joined the end of each shard's queue. | 250 to 500 s |
| The lane of calls. History had 2 of its 96 slots while a census or a live merge waited for its slowest agent. | 1.4 to 5 times the agents' figure |

A merger also held its sums from the first shard's reply to the last, for about 100 s, and 39 swaths were open at once.

## The design

- An engine names every swath that it lacks to every shard, in a call that brings no panes (`aggregator/build`). The call returns once one is ready, or after 2 s.
- A shard evaluates three at a time into its archive. All shards take the same order: by priority, and then the newest first.
- The engine pulls a swath once all shards have said that it is ready. Mergers then hold their sums only while they add.
- Nothing is stored, started or stopped. A name lasts 10 s, so an engine that holds back for late live panes, or a plan that is aborted, ends the work by silence. An evaluation that has begun is finished.
- No answer depends on the call. A shard that fails it, as one of 0.5.0 does, is not waited for, and evaluates what pulls ask for.

| Question | Chosen | Set aside, by argument |
|---|---|---|
| What is the call? | One for each shard, with a list. | A withheld pull for each swath and shard needs no new method. But an engine would have up to 22,000 calls open in the second pass. |
| How is a swath named? | By its strand's first summary, its end, and the pass. The aggregator works out the strands from the plan, with the engine's code. | Lists of wants are up to 512 a swath, which for 500 teams is megabytes to each of 355 shards, every 2 s. |
| In what order? | Newest first, across strands. Each strand's bytes then reach its engines evenly throughout the pass. | The study had the largest strand first. That mended a wait which no longer exists, and would load one pair of engines' links at a time. |
| May one strand have all three places? | Only if no other wants one. | A slow strand would hold up all the rest. |
| When does the engine pull? | After the last shard. | Pulling at once overlaps a merge with the slowest shard. That gains only on the last swath, and holds sums for minutes. |
| What is not named? | Under 15 minutes of a swath, repairs, and a strand whose pulls have been shortened. | The edges of a pass would have whole swaths evaluated again. A swath that is too large would fail twice. |
| What is not evaluated ahead? | What the archive would not keep: it is failing, seven eighths full, or does not take that summary. | It would be evaluated twice. |

## Yielding only to work

A shard now holds its turn for live panes only while more than an eighth of its contributors have a call open (`role/aggregator/livecalls.go`). The census holds none.

The first try counted a merge's children. That was wrong: beside a late host all punctual hosts are one child, their cohort.
A second idea was a turn for each call, and to yield above some number of them. A cluster with fewer agents than that would never yield.

## What it costs

- One more round trip before a new summary's first pull.
- About 13 small calls a second to each aggregator of the whole fleet, during a rollout.
- An aggregator that dies takes with it the swaths that it had built ahead. Its shards' substitutes evaluate those again.
