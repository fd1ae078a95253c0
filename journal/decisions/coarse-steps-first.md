# Coarse steps first

## Problem

A new plan's day took 332 s on 1,000 thin hosts, and nothing of it served until the last pane was in. The default grid has six panes a minute, so that
steps of 15 and 20 s can be served. A day's graph reads one of the six.

## Options

| Option | Why, or why not |
|---|---|
| Never build the fine steps of old history | An earlier trial took 103 s so. But a day at 15 s is promised, and would go to raw for good. |
| Let the staged generation answer once it has the coarse steps | Designed and dropped. No query may read a generation that can still be aborted, and the history checker holds us to that. |
| Activate on the coarse steps, and leave the rest to raw meanwhile | At fleet size raw refuses what the old plan was serving. |
| Activate on them, and keep the old generation for finer steps (634b30f) | Kept. Each answer is still from one generation, which has been active. |

Smaller choices:

- **The second pass brings the coarse panes again.** That is a sixth more work. Asking for "all but" would need a second kind of want in every cache, and would leave a bundle's panes from two pulls.
- **A ledger keeps coarse history as plain spans,** and lists the 1,440 panes only for a query. As spans of their own they would have gone out with every probe, 20 times a second.
- **A second install waits** until the first is complete. Dropping the outgoing generation would refuse its graphs, and plans are admitted for two generations, not three. A stuck one does not hold it up.
- **The second pass waits for the first only while batches keep landing.** At first it waited outright, and one slow quantile kept every cheap summary from completing. The wait was a fixed 3 s until [4,000 agents](../replaced/a-day-at-4000-agents.md) showed that too short.
- A write that touched only panes between two minutes left a hole with no coarse pane in it, which was then asked for. The simulation found that. Coarse spans now lose whole minutes or nothing.

## What it gains

By itself, on 100 thin hosts over loopback on a busy machine, one run each: day graphs after 7.8 s, where they had taken 22 s. Every step took 35 s.
The bytes into engines before day graphs fell from 3,812 to 667 MB, and in all rose to 4,447.

With [cheaper cells](cheaper-cells.md), at 1301561, on 1,000 thin hosts in four regions, with 4 aggregators of two cores and 4 engines at 500 Mbit/s:

| | Day graphs | Every step | p99 meanwhile |
|---|---|---|---|
| The release, 50 queries a second | 251 s | The same | Not recorded. It was 913 ms before. |
| No queries, just after a restart of all nodes; timed from staging | 49 s | 174 s | |
| 50 queries a second; timed from the install, which took 2.3 s | 60.0 s | 188 s | 311 ms, and 89 ms before |

| In those 60 s | Used | Of |
|---|---|---|
| Agents | 581 core-seconds | 1,920 |
| Aggregators | 237 core-seconds, and 65 on the busiest | 480 |
| Engines | 118 core-seconds, and 0.9 to 1.1 GB in each | 1,920, and 3.75 GB each |

The links alone would allow 18 s, and the aggregators' processors 32. Each aggregator sat at about one core of its two. It merges on half its cores, and calls two agents at a time while a live round is
under way, so one of those probably binds. That was not tested.

On 8 full hosts and one idle machine, in three runs with one seed: day graphs after 2.1, 1.8 and 1.8 s, against the release's 9.2, 9.4 and 8.9. Every step took 5.8, 6.0 and 12.2 s.
The answers of the last run were not checked, for lack of time, and its delay was not explained.

## What failed: latency during a rollout

The aim was a p99 within twice its usual, and it was 3.5 times. It is as high in the second pass as in the first, and as high before the switch as after, so neither cold caches nor the two generations explain it. Processors were
mostly idle. The likely cause is that a batch arrives from all shards at once and fills the engine's link for a second or two, and that requests and forwarded answers queue behind it. Priorities order work, but not packets.
The next thing to try is to have aggregators pace replies of history to a share of the link. The first pass uses 30% of it on average, so that need not cost time.
