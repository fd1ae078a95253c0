# What a cell costs on its way to an engine

## Problem

A day of the 50 panels is billions of cells. A profile of a rollout on 100 thin hosts showed where they went.
On an aggregator, growing one array of totals for each pane took 8% and the collector 16%. On an engine, about 30% was
native histograms, though few panels have them: each term was decoded twice into new memory, and each total was copied again to finish it.

## The floor

A cell is one float, or one bucket of a histogram. `BenchmarkStageFloors` times the two things that no design avoids, on as many
cells as an engine's hour has, so that they come from memory and not from a cache.

| Floor | ns a cell |
|---|---|
| A copy into new memory: what decoding, finishing, encoding and storing each must do | 1.2 |
| A compensated addition | 3.6. Single runs took up to 6.9. |

## Options

| Option | Result |
|---|---|
| One row for each group, with a total for each time (84b8f79) | Kept. A new group is one allocation and moves nothing. An aggregator's merge allocates 10 bytes a cell for 51. It also replaced the evaluator's subtotals, which existed to get that layout for one series. Dropping their other half, which adds a long window's ended series once, was a mistake: a full host's day became slower than the release's, and 2c9572f put it back. |
| Turning rows into columns 32 panes at a time, a group after another (not committed) | Slower than the release on an engine: 23 ns for 15. Wide columns are page-aligned, so 32 of them share one set of the cache, and each group began with a miss. |
| 16 groups at a time, straight from the columns (84b8f79) | 16 ns. The loop was too long for the processor to overlap its misses. |
| Through a small stripe, with one short loop in and one out (a42df37) | Kept: 13 ns. |
| Adding histograms in place, in a sorted list of buckets (84b8f79) | Kept: 2.3 to 2.7 times faster in every stage but storing. Unlike layouts still go through Prometheus's `Add`. A dense window of buckets would be quicker yet, but one far bucket would make it huge. |
| Plain floats on the wire | Not built. It is the floor for time, but zeros and absent values take 8 bytes for 1, and links bind too. |
| A tag of four bits, and the bytes that differ from the pane before (84b8f79) | Kept. No branch depends on a value, no bit is lost, and a patch gets "unchanged" for nothing. A rollout's bytes into engines fell from 4,447 to 3,520 MB. |
| Rounded differences | An earlier trial halved the bytes, gained no time, and made an error of 0 false. |

## Result

Nanoseconds a cell, the release and then a42df37: medians of three runs in turn, on one core of an idle AMD EPYC. The data is an hour of a p99 panel
from 1,000 hosts. A thin host has 12 groups, a full one 60, and a native one a histogram of 30 buckets. In brackets is the multiple of the floor.

    go test ./internal/storage/columns -run '^$' -bench Stage -cpu 1

| Stage | Floor | Thin | Full | Native |
|---|---|---|---|---|
| An agent finishes and encodes | 2.4 | 26 to 17 (7) | 19 to 11 (4.7) | 41 to 18 (7.6) |
| An aggregator decodes | 1.2 | 13 to 13 (11) | 6.3 to 5.4 (4.5) | 22 to 12 (10) |
| It merges | 3.6 | 25 to 7.8 (2.2) | 15 to 6.3 (1.8) | 41 to 17 (4.8) |
| It finishes and encodes | 2.4 | 16 to 12 (4.9) | 15 to 12 (5.2) | 47 to 19 (8) |
| An engine decodes | 1.2 | 6.4 to 3.9 (3.3) | 5.6 to 3.5 (2.9) | 19 to 7.1 (5.9) |
| It merges and finishes | 4.8 | 19 to 13 (2.8) | 14 to 10 (2.1) | 79 to 30 (6.1) |
| It stores | 1.2 | 10 to 4.5 (3.8) | 9.8 to 4.0 (3.3) | 5.1 to 5.3 (4.4) |

The aim was four times the floor. For floats, both merges and all of the engine's stages are within it. Finishing, a host's blocks,
and every stage of native histograms are not.

- **A thin host's block is mostly panes.** Twelve values share three varints and a 56-byte `Pane`. Blocks laid out by group would have neither, and would
  need no turning on agents and aggregators. But caches slice blocks by time, and engines store by time, so it means a second form of block. Sparse tiles will need one anyway.
- **A histogram is still parsed twice,** to check it and to add it, and its totals lie all over the heap.
- **The garbage is not gone.** What is left is mostly each stage's own output: 8 to 24 bytes a cell of floats, where it was 8 to 51. A reply is also copied twice on its way into CBOR.
  An agent keeps a small heap on purpose, and its collector still took about a fifth of a rollout. A trial that gave it room gained 1.2 times; that trades against the agent's footprint, and was not tried here.

## Wrong guess

We expected the stages to be most of a rollout. They are not, on thin hosts: with all of this, a rollout on 100 of them took aggregators and engines about the same processor time as before either change, for a sixth more
panes (one run each, on a busy machine). Half of all the time is the agents' reading and evaluating, and much of the rest is first touches of new memory, which a benchmark on a warm heap does not pay.
