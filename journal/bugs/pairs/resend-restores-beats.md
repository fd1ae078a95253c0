# After a repair and a resend, a pair showed the wrong replica (bug 2.7)

A model testing the operator's tools found it. One byte among a block's beats was damaged. After `repair-block` and the agent's resend, every sample was stored, but 68 of 100 hosts were up.

**Cause.** A beat is the sample by which the store marks that a replica was alive. The owner made beats only for new samples, and the resent ones were repeats.

**Fix.** At the times of a gap, a resend's repeats get beats too. Reads already show a repeated beat once. The record's header marks those times as revised, so summaries are built again.

**Test.** `TestAResendRestoresBeatsThatWereLostWithoutTheirSamples`.

**Cost.** Beats that were not lost are stored twice until their blocks are merged.
