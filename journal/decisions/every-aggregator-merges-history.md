# Every aggregator merges history, and every engine receives it

## The problem

The first rollout of [swaths](history-in-swaths.md) on 40,000 agents (8c8ecbd4) had done 40% of its first pass after 400 s. The counters of its 160 aggregators, six minutes in, were uneven:

| | Median | 90th percentile | Most |
|---|---|---|---|
| Merges of a region | 4 | 95 | 138 |
| Seconds of history at the processor | 58 | 120 | 222 |
| Seconds that history waited for it, summed | 1,240 | 7,810 | 67,970 |

A pull took an engine about 100 s. The fullest engine's link was in use for 26 s of 600.
No rig had shown this, since `compare run scaled` has one aggregator in each region.

History was dealt to mergers as repairs are: by the memory that one pane reserves, in shares of at least 2 MiB. The 50 panels make about ten such shares, always on the same ten aggregators of a region's 40.
But a region's merge takes in all that its shards send, so it is about as much work as all their own merges.

## Slices

| Option | Outcome |
|---|---|
| Smaller shares | Not built. A pane's memory says little of its history's bytes: a ranking reserves 1.7 MB for 56 MB of history, and native histograms 1.8 MB for 1,720. |
| Turn the shares by each swath's time | Not built. One merger would still have a whole swath of native histograms, about 340 MB of sums by arithmetic. |
| **Cut long runs into slices of at most 12 MiB by the plan's disk, and deal each by a hash** | **Chosen.** The cuts depend on the plan alone, so both holders meet even if their batches differ. |

Bundles that would not fill a slice share one, since each slice calls every shard twice. Repairs keep the shares.

A run now also counts as long by its bytes. An engine takes at most 32 MB at once, which for the largest summaries is under half an hour. Such a batch had no root, and no counter showed that.

## One order on all shards

A merger holds a swath's sums from the first shard's reply to the last. With each shard in its own order of arrival, all of the 39 swaths that engines ask for are open at once.
So of the swaths that were asked for within 5 s, shards now take the newest first. A first version had no such limit, under which a strand that was far ahead could wait until it timed out.

In `scaled`, with 16 shards, this gained nothing: 54 and 252 s with it, for 50 and 235 without, in one run each on 4 cores. That run also corrected the link's schedule by each reply's real size.
The correction was dropped: it only slowed the fullest engine, whose replies pack worse than the mean. The order was kept by argument, for mergers' memory at 355 shards.

## The engines

The planner put all summaries of one metric on one pair of engines, so that agents would evaluate them in one scan. Shards now do that whoever holds them, so only partitions are still joined.

| `compare run scaled --region-hosts 6`, seed 7, one run each on 4 cores | Day graphs | Every step | Into the fullest engine | Its link alone needs |
|---|---|---|---|---|
| Joined by metric | 50 s | 235 s | 124 MB | 187 s |
| Spread, and with [the agent's longer rhythms](../measurements/merging-and-evaluating-history.md#an-agent) | 45 s | 145 s | 72 MB | 109 s |

The two were not timed apart. The bytes are the placement's own gain.
The whole `scaled`, with 16 cores and three seeds, then had every step in 89 to 92 s, for 138 to 158, and so met its target of 120. Its fullest engine took 100 to 119 MB, for 166 to 197, which at 1.32 MB/s is 76 to 90 s.
So the link still bounds it. What is left there is the single largest summary, and the seventh that the second pass brings again.

## Not explained

- In the fleet's first wave, each engine had 5 to 23 merges fail at their roots, and the two holders had the same number. No shard moved then. The cause was not logged, and now is.
- Agents had 145 calls when the plan's first pass has 65 swaths. [Repairs of late hosts](a-rollout-beside-late-hosts.md) are one cause. Another may be that engines found no room, asked for less, and then named no swath. That is now logged too.
  Such a strand could also stay shortened for good, if its batches were full before they were long. A full batch now lengthens the next.

## Wrong guesses

- The roots were first thought to fail because 22 shards had moved at the install. The logs put those moves ten minutes earlier.
- The extra calls were first blamed on swaths of a few minutes for sketches. The fleet's plan gives them two hours.

## The second run

With 04140b5f, 39,166 hosts and 65 minutes of history, the plan was active after 123 s, and had every step after 305. That is a shorter history, so it does not time the changes above.

The six mergers of a region's live panes were its first six aggregators by name, five of them on one machine. That machine was 90% busy and the others 30%, and a live pull took 5.5 s.
The six are now spaced evenly through the region's list. That goes by names and not by addresses, and has not been measured.

Roots failed 15 to 41 times for each engine, and the log named an aggregator of that machine that "does not answer". So one missed ping to one of 355 shards sends a whole slice to the regions.
That likely explains the first run's too. A merger now [asks such a shard again](fail-by-the-shard.md).

Also open: in the first run, engines that were restarted while the plan was partial came back with 5% of its history, for 17%.
A checkpoint lists fresh and stale panes, and not those of the first pass. So a restart in the second pass loses what that has yet to replace.
