# A merge of history reads the code, and makes no panes

**A shard's merge takes 2.1 times less, and a region's about 2.4 times. The aim was four, and is missed.** No format changed, and the bytes that come out are the same.
Every figure is from a machine whose load average was 200 to 700 on 32 cores. Runs of one build differed by about 10%, and now and then by 50%.

## Problem

Aggregators' cores bound the first pass of a day's rollout on the whole fleet. A shard's merge takes in 87 million panes of about 100 bytes.
[Its profile](../measurements/merging-and-evaluating-history.md) put most of the cost on each pane, and not on each value: a `Pane` of 72 bytes, its column, and a copy of its cells.
In a real aggregator, reading, adding and making blocks were 48% of the time.

## The roofline

One core of that machine read 8 GB/s from memory, copied 5, and updated 10 in place, or 20 within the last cache.

| Work of a shard's rollout | Bytes | Least seconds |
|---|---|---|
| Read the replies | 8.7 GB | 1.1 |
| Update the totals that outgrow a core's own cache, at 16 bytes each | About 11 GB | 0.6 to 1.1 |
| Clear those totals, and read them out | About 8 GB | 0.8 |
| Write the panes, and then their code | 4.2 GB | 0.8 |

That is about 3.5 s, by arithmetic. The merge took ten times as long, and now takes between four and five times.

## The design

1. **A block of 32 panes or more is checked on arrival, and stays coded.** The check leaves 16 bytes for each pane, which say where its parts are. So a damaged block still fails its own result, and a stand-in can take its place.
2. **A merge decodes a stripe of columns into scratch, and adds it a row at a time.** Decoded blocks go through the same stripe. Holes, lone marks, negative terms and cells take the code that they always took.
3. **Panes are made when something first asks for them,** and the code is then dropped. A block is charged for the larger form from the start. One that is only sent on is copied.
4. **Usual native histograms go into pages of eight buckets,** which a group's times share. A total that meets another schema, negative buckets or custom bounds moves to its list with its compensations.
5. **The loops over floats have twins for AVX-512.** Tests hold each to the bits of its loop in Go, which all other processors run.

A long merge borrows the extra memory of its pages from the node. At first it took that, and room for lists that double, up to a quarter of its cap.
[That was no bound](../bugs/overload/pages-passed-the-aggregators-ceiling.md). Lists no longer double, and the figures below are from before that fix, which costs up to 8%.

## Each change's own gain

Core-seconds for a shard's rollout, by the kinds of the 50 panels. Each is the better of two runs.

| After | Narrow sums | Sums by bucket or route | Native histograms | Sketches | Rankings | Extremes | All |
|---|---|---|---|---|---|---|---|
| Nothing (7cd8f19c) | 6.2 | 9.1 | 10.7 | 3.5 | 1.7 | 1.6 | 32.7 |
| Coded blocks, stripes and vectors | 2.6 | 5.0 | 9.2 | 3.5 | 1.4 | 1.1 | 22.9 |
| Pages of buckets | 2.6 | 4.9 | 5.5 | 3.4 | 1.5 | 1.2 | 19.1 |
| Panes made a stripe at a time, and a prefetch ahead of the check | 2.6 | 4.1 | 4.8 | 3.4 | 1.5 | 1.2 | 17.5 |
| Cells added with no copy of their pane, and lists that double | 2.4 | 4.2 | 4.6 | 2.7 | 1.0 | 0.7 | 15.6 |
| A histogram's floats read by vectors, and a prefetch of its next total | 2.4 | 4.1 | 4.1 | 2.7 | 1.0 | 0.7 | 15.1 |
| Lone marks only where a total begins | 2.4 | 4.1 | 4.0 | 2.7 | 1.0 | 0.7 | 14.9 |
| Extremes left to their own `merge` again | 2.5 | 4.4 | 4.0 | 2.8 | 0.9 | 1.1 | 15.6 |
| The same with `-tags purego`, as on a processor without AVX-512 | 3.3 | 7.9 | 5.7 | 2.7 | 0.9 | 1.2 | 21.5 |

The lone marks show only in a real aggregator, where they were 2.8% of its time. Adding extremes value by value was taken back, since a new kind whose `add` differs from its `merge` would have gone wrong silently.

| Old and new in turn | Before | After |
|---|---|---|
| `ShardMerge/all`, core-s, before that last step | 34.6, 35.6, 38.8 | 17.1, 17.0, 16.6 |
| A region's merge of 30 like shards, core-s for each | 6.1, 5.8, 9.0 | 3.0, 2.2, 2.5 |
| All aggregators in `compare run fleet --regions 1 --aggregators 2 --first-pass`, core-s | 59, 62 | 41, 44 |
| Its engines | 16, 18 | 14, 15 |

The last two rows are of 4dd9266e with and without these changes alone. Agents' cores bound that run, which went from 62 and 64 s to 55 and 58.
Both later runs also raced about 120 calls with stand-ins, by a rule that has since been narrowed. The rig's store lacks those hosts' samples, and its check did not yet allow for that, so the one whose log was kept has 117 wrong answers of 293.
The same seed with the narrower rule and the mended check had no stand-in, and all 1.9 million points were right.

## What failed

| Trial | Result |
|---|---|
| Coded blocks and stripes, with the loops in Go and no other change | 33 to 27 s. Panes were a smaller part of the cost than the profile had suggested. |
| Passing over a pane's head if it equals the last, time included | It seldom did. A grid is a union of steps, so neighbours lie 5 or 10 s apart in turn. The time is now read by itself. |
| [Holding small blocks](../unmerged/small-blocks-wait-for-a-merge.md), to visit each time's sketches once for many hosts | 4.3 s before and 4.2 after. Those kinds are bound by instructions, and not by the misses that the profile seemed to show. |
| Totals and pages from a pool that merges share | 10.5 s before and 11.6 after, for sums |
| Copying new totals from a template, so as not to clear them first | None |
| A table for the length of a pair of values | None |
| The stripe's rows for live panes too | Up to 70% slower for a block of one pane, which also got an allocation more. Fewer than four times are now taken pane by pane, at the old cost. |

## Not built

- **Dense rows on the wire.** They would remove the check of each pane and the parsing of each histogram: by the profile, about 4 s of 15, or a tenth of an aggregator. That is not worth a second form of block beside 0.5.0's.
  The prototype's 4.7 s was for sums alone, in memory that it used again, with no check, no lone marks and no panes at the end. Sums now take 10.9.
- **Holding all of a shard's replies, and merging a few times at once.** Totals would then stay in the cache, for about 2 s. The replies take more memory than the totals, and a region's would take 89 times its result.
- **A faster level of zstd.** It is 8% of an aggregator in a region of four shards, and by arithmetic 2% in one of 89.

## What it costs

- 600 lines of assembly, for one kind of processor.
- Sparse histograms can take many times the memory in pages. That is charged first, and all merges together stop at an eighth of an aggregator's `--memory`.
- A coded block keeps the whole reply that it came in. Caches therefore copy it, with `Unshare`.
- Each merge under way has about 1 MiB of scratch, or two columns if those are more, that is not charged by itself. Making a sum's cells takes sixteen panes more.
- Patches, blocks with an undecided pane, and histograms with negative buckets or custom bounds gain little. What a root takes from other regions comes as patches.

## Where a real aggregator's time goes now

| Part | Before | After |
|---|---|---|
| Adding | 26% | 22% |
| Reading and checking blocks | 19% | 7% |
| Making blocks | 4% | 4% |
| HTTP/2, TLS and their system calls | 16% | 24% |
| The collector | 10% | 8% |
| zstd | 5% | 8% |
| The archive, CBOR and coding | 4% | 5% |
| Go's scheduler, rounds and all else | 16% | 22% |

The kernel had 19% of a run. An aggregator took 300,000 page faults while it grew to 1 GiB, so nearly all were of memory that it touched for the first time, and more room for garbage would not save them.
No part stands out now. The next large gain is fewer bytes from agents, which would shrink the transport too.
