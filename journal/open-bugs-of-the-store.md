# Three bugs of the store that stay open (1.16, 1.17, 1.18)

All were known in 0.4.0. These designs were worked through against the code, and none was built.

## Both copies of a roll-up's piece are lost (1.16)

The log does not open. `TestLosingBothCopiesOfARollUpIsAGap` shows it.

| Design | Why not |
|---|---|
| Open without the piece, with a gap | A source that only this piece had would get a new shard at its next write. The log keeps every position, so aggregators keep the source in its old shard too, and it could count twice. |
| End the log at the roll-up before, so that agents resend | Blocks that were imported since would show with no headers, and the checkpoint does not say which those are. A full roll-up has none before it. |

A fix needs each source's home stored apart from the pieces. Until then, restoring a backup has agents resend in the same way.

## A flood of host names keeps real new hosts out (1.17)

`TestANewHostIsTakenDuringAFloodThroughItsAgent` shows it. While a flood lasts, a real host's first sample through the same agent looks just like the flood's.
Afterwards a raw node could pack the idle sources, as it does [imported ones](past-pods-stopped-writes.md). That alone would let no host in where the aggregator's room is full, since it keeps every source whole.

## Two raw nodes with one id and address depose each other (1.18)

`TestTwoNodesWithOneIDAndAddressDoNotKeepDeposingEachOther` shows it. Each takeover is fenced, so nothing is lost.
A deposed clone could stay away for good, but the log would then be down if the other died. The time that a replay takes on an overloaded node was not worked on.
