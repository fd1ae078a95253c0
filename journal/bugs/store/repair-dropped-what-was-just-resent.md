# A repair dropped what an agent had just resent (31.3)

**Found by** a model that tested the operator's tools. An agent resent 3,300 samples during `repair-block`. The store counted them as repeats, and then dropped the block that had them.

**Cause.** The repair wrote the gap, announced it to each source, and only then dropped the block. An agent resends once for each gap.

**Fix.** One checkpoint puts the salvaged blocks in and sets the damaged one aside as undescribed. Then come the appenders' refresh, the gap and the announcement, and last the block is forgotten.
While it is set aside, reads of its times fail and resends pass. After a crash a second repair finishes the work, by the same function.

**Options.** Dropping the block before writing the gap would let a crash lose samples in silence. The announcement before the change is no longer needed, since nothing reads those times in between.

**Test.** `TestAResendAtAnyStepOfARepairIsKept`, with and without a crash.

**Cost.** One more checkpoint. Reads and late writes of the block's times fail until the announcement is over, also those that the damage had spared.
