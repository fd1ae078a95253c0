# Look-ups, wide reads and large repeats got 503 for good (6.8)

**Found by** the authors of 0.4.0, who listed it. A model that checked a record of requests also saw another team's flood make a healthy metric unreadable.

| What failed | Cause | Fix |
|---|---|---|
| A look-up of labels | It opened 16 blocks' headers at once, and its partial results kept every header in memory. | It takes turns for the room of headers, and keeps one charged copy of what it has found. |
| A read of thousands of series | Each block's cursor kept its header until the end, uncharged. | If the headers do not all fit, a cursor keeps only where the symbols lie, and reads those of each batch by the page. |
| The repeat of a write that just fitted | It needs the blocks' chunks beside all that the write needed. | If that does not fit, it is judged in 16 parts. No part may add a sample, so a write is still stored whole or not at all. |

**Tests.** `TestReadsNeedNoMemoryForTheLabelsOfAllTheirBlocks` and `TestTheRepeatOfAWriteThatOnlyJustFittedIsAcknowledged`. Both failed before.

**Cost.** A read whose blocks' headers pass an eighth of the ceiling makes one more round of requests for each batch. That was not timed.

**Left.** A look-up whose answer alone is too large is refused. So is a write of nearly the largest size that adds samples among those in blocks, as the marked `TestALateWriteFitsWhereATimelyOneDid` shows.
One block's header must still fit, as it does on the node that wrote it.

**The late write has since been fixed.** The 16 parts now only compare, and keep a byte for each sample, with the blocks' value where that differs. The whole write is then judged on those verdicts, and makes one record.
A cut in between voids them, and the sender retries. Keeping the chunks of each part was the memory that did not fit, and a record for each part would tear the write. The marked test passes.
With every write forced through this path, `TestRandomHistoriesEqualPrometheus` still passed.
