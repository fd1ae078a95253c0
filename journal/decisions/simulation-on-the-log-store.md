# Moving the simulation onto the log store

## The problem

The simulation had a model of the store in memory and a model of etcd. It never took the store back in time, so the largest part of the old design had no seeds at all.
On the log store every answer rests on positions, gaps and owners. A model of those would have been a second store, with the first one's mistakes left out.

## Choices

| Question | Options | Chosen |
|---|---|---|
| Which store? | A model, or real raw nodes | Real ones, on a bucket in memory. Each HTTP request is one call of the simulated network, with the caller's certificate, so rights are checked too. |
| What may a restore take? | Ask the store which gaps it has; or follow what clients were told | The second. Each copy of the store notes the samples that were safe when it was made. Only at the end is the store read, and then summaries must equal it. |
| When has a snapshot been noticed? | When the store has a gap; or when an agent that wrote after the snapshot has had another write acknowledged | The second, since the first excuses a store that never writes the gap. |
| A lost object | Decode it to learn its samples; or doubt all earlier samples of its log | The second. It is weak during the faults, and as strict afterwards. |

## Making seeds repeat

The store draws nonces and jitter, and writes scratch files. So the steady runtime also fixes `crypto/rand`, `math/rand`, hash keys and the hand-off in system calls.
Seed 12 of the first 30 still parted, at call 24,321. It is the dearest seed, and the guess was that the collector ran in it. It did, but the seed parted without it too.
Tracing every object showed two gaps written in either order. An engine listed its positions from a `sync.Map`, which has a hash seed of its own.
Seed 2 then parted in the same way, over an agent's positions. The compiler seeds a map that starts on the stack by another route than other maps.

## What it found

The first 800 seeds gave no wrong answer. The old stories found more, since they also check cost and speed.

| Found by | Bug |
|---|---|
| A story | An aggregator that had lost the store kept an idle shard for ever. Its rounds needed no store, so they succeeded, and its stand-ins never did. |
| A story | With a frozen store the first refusals took 20 to 25 s, for a limit of 10 or 11. The engine waited for a takeover, and then again for its read. |
| A story | A header had one set of times for all metrics of a record. A late sample of one metric caused 18 repairs of another's summary. |
| Four stories | The archive was unused after a restart. A merger pulled old panes twice. A dead agent whose host had moved was not late. A long-dead agent was still called. |
| 4 of 1,000 seeds with restores | A cleared warning came back minutes later, with 2 minutes of refusals, when an engine showed a position from before the restore. |
| 2 of 703 seeds, after that fix | The same after a snapshot. An engine showed what its last read had seen only with its next read. Rounds now show it. |

The first alarm was the harness's own: 20 of 80 seeds failed, because its direct questions to the agents dropped the warnings of gaps.

## What it missed

Stories go blind when the product changes under them, and still pass. An idle shard now needs no call, so six stories no longer met their fault until they wrote a sample.
One depended on the second at which the cluster had started. Several lost a method by its exact name, and its version had changed. The mark of an open bug passed only because rounds had become quicker: at ten late writes a second the bug is still there.

Of 23 new planted bugs for the design's sequences, 6 were not caught at first.

| Plant | Why it passed |
|---|---|
| A stalled bucket counts as silence | No watch can begin while the bucket stalls. The story now starts one first. |
| Mending is refused for age | The store takes 106 hours, and an agent keeps about half of that. The plant was dropped. |
| Four others | A second defence made each harmless, such as the router's list of all aggregators. They were planted deeper. |

Another test found that a snapshot could lose an import that was older than its gap. No seed imports, and none runs short of memory.
No seed has HA pairs, two values for one sample, or a store with a wrong clock. One story each covers the first two. No seed lasts long enough for a cut into blocks.

## Cost

These are single runs on a machine whose load was 30 to 200, except the first figure, whose machine was idle. So the ratio for a seed is too high.

| | Before | Now |
|---|---|---|
| A seed, in core-seconds | 1.2 | About 3 |
| 670 seeds, with 33 storms of copies, in core-minutes | Not measured | 41 |
| `go test ./test/simulation`, in core-minutes | 15 | 19, or 14.5 with the collector at 400% |

The profile is flat. Coding calls is a fifth of it, and serving the store's calls under a tenth.
A running controller writes to its log every 2 s, so a lull of 59 hours had not ended after 166 s. Controllers now stop in long lulls.
