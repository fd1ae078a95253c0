# Caps on real bytes, with shared room

## Problem

Everyone installs on an empty cluster and writes afterwards. With 250 simulated hosts that took five generations in 33
seconds, each starting the backfill again, and the plan shrank from 70 summaries to 53. The engines held under 700 MiB
of 12 GiB. The first cap to be hit was 77 groups.

Spare room was split among summaries at install, in proportion to guesses, and each cap was turned into a number of
groups. A guess that was wrong by 10 times failed however empty the node was. Each new plan measured a fleet that was
still loading, and failed again.

## Options

| Option | Generations for 250 hosts | Why not |
|---|---|---|
| A fixed split, with caps on groups and bytes (before 2c6d79a) | 5 | See above |
| One cap for the whole generation | not built | A runaway takes all the room, and whichever summary writes next is the one to fail |
| Evict the largest when full | not built | The store would take panes from under reads and ledgers |
| Own bytes, and borrowing up to 2/3 of what others have left (2c6d79a) | 1 | |

The last is the dynamic threshold of shared-buffer switches. It needs no eviction: as the shared room fills, the largest
borrower's limit falls below its size first, and small ones still find room. We began with three quarters. By the time a
lone summary reached that, its measured size plus the quarter's margin could not be admitted, so every new plan sent it to raw.

A summary of unknown size has only half its guess set aside. Otherwise a plan that just fits on guesses has no shared
room at all.

## What else was uncapped

- **Merges.** A merge could hold its reservation once for each pane, which is 360 times for an hour of history, and
  nothing counted merges together. They now share one room on each node (93c1695). A refused merge never waits, since
  the holder of half a merge that waits for more can deadlock. The lane asks for a quarter as many panes.
- **An agent's real memory.** With 2/5 of 48 MiB for a generation, 250,000 groups went in 4 parts. The meter read at most
  21 MiB and the process 127 to 151 MiB, against 73 with no large summary. Finishing a pane copies it, and so does
  encoding. With a quarter they go in 16 parts, and the process had 62 to 86 MiB against 61 (9e48302; the collector's
  setting changed in the same hour, so not all of the gain is the share's). The price is 16 scans a pane.
- **Blocks that arrive together.** 250 agents with 250,000 values each were admitted on 2 GiB aggregators, because only
  the merge was counted, and the fleet's series came from a default.

## Old spikes

A measurement sees the present, so a spike earlier in the history fails the next plan too. Declaring the query that
large for good would need a day of the spike on an engine, and sends it to raw. The controller instead tells the
planner of a peak, which sizes one pane's work and not the history. Only if the engines' own bytes were the cause does
it raise the history.

## Copies

Small summaries were on all 12 engines, to save a hop. At 320 shards that is six times the traffic of two copies, for a
hop of about a millisecond. Two copies have a price too: each pair of engines asks the agents separately, so summaries of
one metric are kept on one pair, where they share a scan.

## Open

Float panes are as wide as their hour's dictionary. A summary that keeps a label whose values are all replaced every
few panes costs far more than its live groups, and nothing measures that beforehand.
