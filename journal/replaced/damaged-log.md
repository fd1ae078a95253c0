**Replaced.** This entry is about a mechanism that is gone. Its subject: the embedded store.

# Damage in the store's log passed as whole

Known from reading, and reproduced by the independent check of the write path.

## How it showed

One flipped bit in an older segment, and a restart. Raw answered 145 of 200 samples with no warning. The agent had them all, and was never asked.

## Cause

A start took damage anywhere for a torn end, and dropped the rest of that segment. The pulses in later segments survived, so the controller saw no loss.
In a segment too old to be rewritten, the TSDB deleted all that followed. It did the same after a read error that would have passed:
the independent check of the core lost 2,380 of 2,400 late samples to one EIO.

## Fix

A start reads every segment, and keeps every whole record, also after damage. Before it drops anything, it syncs the time of the last pulse before the damage to a file.
Once the TSDB is open it deletes the later pulses. To the cluster it is now a store that was restored to that moment, so reads are refused and agents send the span again.
No protocol changed, and controllers of earlier versions understand it. The late log has no pulses, so damage there goes back to the head's last cut.

Only a newest segment that stops short passes as a crash. No checksum covers a fragment's header, so a flipped length can look like that, and a flipped flag can
make a record unreadable. The first is told by its checksum holding for fewer bytes, and the second by its unknown type.

The TSDB has no way to decline its own repair, but it logs first. The store's log handler ends the start there if the cause is an error of the disk, and otherwise notes a loss.

| Option | Why not |
|---|---|
| Drop all later segments, so that the pulses go too | It destroys good samples, and nobody can send direct writes again. |
| Report the span in a call of its own | Every reader that looks for the last pulse would have to ask for it too. |

We then damaged the logs and checkpoints of six random stores about 240 times, by a bit, a sector of zeros or a run of noise. Five cases passed unreported, all of them zeros that the reader
took for padding. A page that starts with zeros, or padding with data after it, now counts too. A second run, with ten stores, had no such case.
The independent check of these fixes then cut the synced half off the newest late segment, which passed as a crash: 241 of 501 samples. After each sync the store now notes that log's length in a file.
The note is not synced, so it can only say too little. `TestALateLogThatHasLostItsEndIsReportedAsALoss` shows it.

Not noticed: zeros from exactly the start of a record to the end of its segment. In the newest segment that is what a crash can leave.

## Tests and cost

`TestDamageInALogIsReportedAsALoss`, `TestNoFlippedBitPassesForACrash` and `TestTheTSDBCutsNoLogUnnoted`.
A loss of power that leaves garbage in what was never acknowledged now counts as damage, and costs a repair by the agents.
