# `clear-gap` let a backup's retention delete old days (31.13)

**Found by** a model that listed what the journal admits. It was what [an earlier fix](restore-takes-retention-back.md) had left.

**Cause.** Retention pauses only while the gap is open. If the replaced store was gone, one printed line was all that told the admin of the backup's shorter retention.

**Fix.** A log notes which gaps were open when its retention was last set. `clear-gap` refuses any other gap of a blind restore or a snapshot if the log's samples fill the retention. A first version counted only blocks, and a tester filled it with resent samples. It names the command to run.

**Options.** The study would refuse after every such restore. That stops a young store's restore and every drill, where nothing is at stake.
Pausing retention for good after `clear-gap` needs no refusal, but fills the disk in silence.

**What is left.** A store that has yet to fill the backup's retention keeps that one, as `terrace restore` and `terrace store status` say. The check is in the command, so that of 0.5.0 skips it.

**Test.** `TestAGapIsNotClearedWhileABackupsRetentionWouldDeleteSamples`.

**Cost.** A script that restores a full store onto an empty disk must run `terrace store retention` before `clear-gap`.
