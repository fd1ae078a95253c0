# Lost objects of a log of samples

## The problem

Agents mend what they can see is lost: a position that the log lacks. But once records are rolled up, the log keeps their positions whatever becomes of their samples.

## Roll-ups

| Layout | One object is lost |
|---|---|
| One copy | No later roll-up or record of the period can be read, since it held their dictionaries. |
| Dictionaries and headers twice, samples once. This was built first. | The log opens with a gap. A minute of some hosts is gone, and no agent sends it again. It needed a list of lost pieces in the checkpoint, and parts with no samples. |
| **Each piece twice, in two folders** | Nothing is lost. |

The second copy costs about 3 bytes a sample for at most half an hour, by estimate. Losing both copies now refuses the log, as losing both copies of the dictionaries did.

## Records after a lost one

They are whole, but may name series that the lost one defined. The next owner writes again those that it can name, as mending writes, and the old positions stay lacking so that agents mend the rest.
With two such gaps in a row, the second was first read against the dictionary as the first one's salvage had left it. That gave samples to the wrong series. Both now use the state at the gaps.

## Imports

An import is staged in a checkpoint, and adopted by a record. Reading the code found two faults, and tests then showed them.

- If that record was lost, the import was gone. No agent has it, and a gap reaches back 106 hours, so old history was missing with no warning. An import now rolls up before it is acknowledged.
- A checkpoint for a merge or for retention could name the blocks as adopted while only the record had their headers. With the record lost, reads showed sources that were in no roster.
  Such checkpoints now keep the blocks staged, and merges leave them alone until the roll-up.

A restore to a backup from before an import loses it, and the restored store cannot know of it. With a gap of 106 hours, a sample 900 hours old was gone with no warning.
So a restore's gap has no start. The price is that all history warns, and Remote Read of it needs `despite_loss`, until the admin clears the gap.
Asking the replaced store for its imports was not built: it is often gone or damaged, which is why it is being restored.
The gap for a lost epoch still reaches back 106 hours, so a store that goes back to a disk snapshot loses an import's older days with no warning.

## Blocks

A missing block fails its reads. With no remedy, it would fail every late write at its times, and every long query, until retention deleted it.
Dropping it automatically was rejected: MinIO has called fresh objects absent, and one flipped bit would cost a log's whole day.
So an admin orders a repair, which keeps what can be read and writes a gap. Agents do not mend that gap by themselves, since no position is lacking.
