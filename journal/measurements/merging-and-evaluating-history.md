# The processor time of history, on a shard and on an agent

**The figures below are of 0.5.0, which missed both targets.** [A shard's merge now takes half as long](../decisions/merges-read-the-code.md). A shard was to merge a day in 20 core-seconds, and an agent to evaluate it in 3. Two benchmarks now measure those:

    go test ./internal/execution/evaluate -run - -bench ShardMerge/all -benchtime 4x
    go test ./internal/execution/evaluate -run - -bench Agent/rollout -hours 25 -cpu 1

The second has since given way to `BenchmarkRollout`, and [an agent's day costs half as much](../decisions/an-agents-day-at-half-the-cost.md).

The first merges an hour of the 50 panels from 125 simulated hosts, and multiplies by the 29 hours' worth of panes that a rollout has.
Unless a figure says otherwise, it is of one run on a machine that was overloaded six times over. Shares are more telling than times there.

## A shard

It takes in 8.7 GB and gives out 2.1. That is 87 million panes of about 100 bytes, so **most of the cost is for each pane, and not for each value.**

| Part, before any change | Share |
|---|---|
| Decoding | 40%: columns 12, checking native histograms 8, and the rest is each pane's flags, copies and allocation |
| Adding | 39%: floats 10, native histograms 12, sketches 5 |
| Making the block | 16%, of which sorting the candidates of rankings is 5 |
| Coding it | 4% |

The two summaries of native histograms by service take 29% of the whole, and their bytes are 32% of the input.

| Trial | Result | Verdict |
|---|---|---|
| Fill and read panes in place, give cells a slab, read a one-byte varint at once, and select a ranking's best without a sort | 53 to 47 s. They were not timed apart. | Taken |
| The fastest level of zstd, between regions | 0.40 s for 0.76 on an hour's output, and 7.6% more bytes | No. The default already packs 95 MB a second, and an engine's link takes 24 MiB. |
| That level with no entropy coding | 0.35 s, and 11% more bytes | No |
| Sums as dense rows on the wire | A prototype took sums from 31 to 4.7 s | **Not built.** It needs a second form of block, with holes, negative terms, mixed schemas and the marks of lone series. |

Dense rows remain the way to the target, since they remove the cost for each pane. Decoding into memory that the merger uses again would gain about a quarter, by the profile.
They were put off because the shard is not the next bound. By the roofline, a fleet's aggregators need about 105 s of a core each, and its thin agents 370 s of the cores that they share in a test.

## An agent

A day in calls of one metric and one hour takes 4.3 s, decodes 37 million samples, sends 68 MB and allocates 856 MB.

| Part | Share |
|---|---|
| Windows, of which finding a series' stretches is 12 | 32% |
| Adding to sums, with compensation | 20% |
| Reading samples | 10% |
| Making and coding blocks | 13% |
| The collector and allocation, partly within the others | 14% |

We guessed that the cache of stretches was too small for an hour's windows. Raising it from 1,536 to 4,096 times changed nothing (4.2 and 4.4 s, against 4.2 and 4.2), and was dropped.
**The guess was right, and the benchmark wrong.** It asked for an hour at a time, and real swaths of long windows have six hours, or 2,160 steps. Those fell off the cache, so each series divided anew at each step.
A profile of real agents showed it at once. The cache is now bounded by bytes, at 512 KiB, and the benchmark's calls are as long as swaths.

| `compare run far`, seed 7, one run each | A real agent's day | Windows' share |
|---|---|---|
| At most 1,536 times | 7.7 core-s | 51% |
| At most 512 KiB | 5.1 core-s | 29% |

The rest of a real agent's 5.1 is 19% adding, 14% reading, 17% allocation and the collector, and 10% making and coding blocks. So the target of 3 needs two fifths off a profile with no peak.
The profile is flat, and an addition takes about 3 ns. So the next gain is fewer panes: most of a day's fine steps belong to tables, which nobody asks for the past.
