# Reading the switch to the log

The agent, the aggregator and the engine were rewritten onto the log in about an hour, and random fault tests then found nothing. Those tests last minutes and seldom line up three events.
So the code was also read for sequences that need days, or a race. Each suspicion that survived the reading got a test on a real store and a fake clock.

## What was wrong

| Sequence | What happened | Now |
|---|---|---|
| A sample comes 45 hours late, the host writes on for 30 hours, and the store is restored. | The sample was not mended. Retention went by the time of the journal's entry, and merging moves that time forward. The test of late samples wrote nothing afterwards, so it never merged. | Retention keeps a pin for each hour of records. |
| A block is given up, and its gap is cleared while an agent is off. | The agent never heard of it. The store stayed without samples that the agent had. | `confirm` lists those gaps, cleared or not. |
| A source has been idle for 51 hours, and the agent lacks its history. While headers are on their way, a checkpoint drops its holding and a write makes a new one. | The new holding took headers that began after the old one's position, and passed for whole. It gave a blank pane, which the store confirmed. | A catch-up fails if a holding is behind the position that it asked from. |
| A block is given up, no agent has its samples, and the gap is cleared. | Panes keep those samples, with no warning, so they differ from raw until they are rebuilt. | A repair writes a header for each source with samples at those times, before and after it replaces the block. |

For the first, dropping the bound on how far back an entry pins was simpler, but one fetch of a month would then keep every metric for that month.
For the last, an engine could mark the gap's times as changed, but aggregators would answer from their caches and archives. The repair should append a header for each source of the block, as an import does.

## What proved false

- **A verdict from before a loss confirms lost entries, and the next receipt hides them.** Tested: it does confirm them. But the write that found the loss has woken the watcher, which shows the old head again at once.
  Only a receipt between those two calls would hide it, and no test could put one there.

The rest were only read.

- **Fetched samples outlive their entry in a crash.** Segments are flushed at any time, but only the manifest names them, and that is written with the holdings.
- **A copy's positions miss a write during the evaluation.** An entry is made before its samples are added, and the newest position is taken after the read.
- **A contributor is used again with a stale cache.** One that is replaced is never kept again, and keeps the cut at which it was last told of changes.
- **Memos mix the lists of sources that spans leave.** A memo's name has its sources.
- **A source that comes back in another shard counts twice.** The old shard's row has only times that the log has forgotten, and no pane reaches those.
- **A merger, an archive, a checkpoint or a copy loses positions.** Each takes them after its panes, from a history whose head stands for all before it.
- **A merged header ends past the cut.** The shard reflects its position, and hears of it again in the next round.

## Left alone

An agent that was off for days can trim what it has yet to check, if one log is silent while another takes writes. Those samples are past the two days that it keeps for mending.
Holding them back would let one dead log fill the disk.

A query that agents serve has the gaps of the heads that it began with. A block that is given up during that query could show its hole once with no warning. This was not tested.
