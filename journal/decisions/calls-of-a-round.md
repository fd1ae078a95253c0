# The calls of a round

## Problem

Each engine dealt its newest panes to every aggregator of a region, and each of those called every shard, with the engine's whole batch in each call.
With 500 teams' plan every aggregator has a share, so calls grew as engines × mergers × shards. A trial with 12 engines, 12 aggregators and 24 shards counted 2,988 calls
and 7.7 MB a round, which would be about 160,000 calls for the whole fleet.

## What each change gains

`TestTheCallsOfARoundDoNotGrowWithTheAggregators` has 12 real pullers ask scripted mergers, for 160 aggregators and 355 shards in four regions. Its plan has 4,000 summaries
of one class, each on two random engines. It counts the calls to shards that mergers would make with nothing cached, so it is a bound: a merger that has just served the other holder makes none.

| | Calls to shards | Wants that they list, in millions |
|---|---|---|
| Before | 170,400 | 116 |
| Only the bundles of the same holders lie together | 54,315 | 39 |
| Only six mergers in a region | 25,560 | 20 |
| Both | 20,235 | 16 |
| And no call lists the rest of the batch | 20,235 | 2.8 |

The last row is the least that can be listed: each copy's want, once for each shard. A shard evaluates the whole class of a newest pane anyway, so the list told it nothing.
In the trial, a prototype of the same three changes gave 704 calls and 1.3 MB, and took the aggregators from 0.67 to 0.30 cores. That was not run again with this code.

## What it costs, and what was left

Six aggregators of a region now merge all its newest panes. The trial put that work at 20 cores for the whole fleet, which is most of a core on each of 24.
That was not measured at the fleet's size, and the planner does not know of it. A plan under 12 MiB on aggregators had no more than six mergers before.

| Option | Why not |
|---|---|
| Derive the number from the plan's bytes, at 64 MiB each | The 50 panels would get one merger, and so one link, for all 89 shards of a region. |
| Bound the mergers of summaries that aggregators fold, as the prototype did | Those are spread over all aggregators so that they fit. Their calls still grow as partitions × shards. |
| Order history by holders too | A swath is some bundles in the plan's order, and would reach more mergers. |
| A merger fetches its whole share when the first engine asks | That would take the engines out of the product. It needs to know since when the other engines' panes are untouched, which only they work out. |
