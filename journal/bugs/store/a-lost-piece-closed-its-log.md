# A log that lost both copies of a roll-up's piece did not open (1.16)

**Found by** the authors of 0.4.0, who listed it. Writes to that log stopped until someone restored the whole store from a backup.

**Cause.** Later roll-ups and records refer to series that a piece defines. A piece may also be the only place with a source's shard, or with the headers of blocks.
The log still contained every position, so no agent would have resent anything, and no cache would have been dropped.

| Design | Outcome |
|---|---|
| Open without the piece, with a gap | Not built. A forgotten source gets a new shard, while aggregators keep it in the old one, and it counts twice. |
| End the log at the roll-up before | Not built. It gives up all later samples, and a full roll-up has none before it. |
| Store each source's shard a third time | Not built. It only moves the question to three lost objects. |
| Keep the samples, and disown the positions | Chosen |

**Fix.** The new epoch says that the log lacks every position since the roll-up before. To other nodes that is a restore: agents resend, and whoever knew a source's old shard drops its table.
The owner keeps all that it can read. It renumbers series around the lost ones, and moves the headers of disowned records to the gap's record.
If the piece may have had headers of blocks, it disowns all positions, and derives headers from the blocks' indexes.
It writes no record for any of this, and one checkpoint. Records would not fit their dictionaries if the owner crashed and the piece was then put back.

**Tests.** `TestLosingBothCopiesOfARollUpIsAGap` failed before. `TestALogThatLosesAnyPieceOpensAndIsMendedByResending` has 60 seeds, with imports, unfinished cuts, a failed rebuild, and a piece that is put back.
On real processes, with either of two roll-ups lost, agents brought back all 532 samples, and summaries equalled the store.

**Cost.** No admin is asked, as for a lost segment: the piece is given up once both copies have been absent or damaged twice, a second apart.
Manifests and checkpoints each gain a key. If a full roll-up, an import's or one of 0.4.0 loses a piece, agents resend all their two days to that log.

**Left.** If headers are lost and a block's index is damaged too, the log stays shut, since that block could be put back with no headers.
The marked `TestALogThatLosesAPieceAndABlocksIndexOpens` shows that.
An agent that only the lost piece knew is awaited only if it calls.

**The log now opens in that case too.** It sets the block aside, where no read or merge sees it. Reads and new samples at its times fail with its id, as for any damaged block, and resends pass.
`repair-block` imports what can be read of it, which gives that headers, homes and a comparison with what was resent meanwhile. Describing it in place would have needed all three written again.
Giving it up unasked was not built, since its index may yet be put back. The marked test passes, with the index lost and with it put back.
