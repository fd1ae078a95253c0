# Going back to 0.4.0 lost every sample since the backup (21.12)

**Found by** a model testing the operator's tools. It went back to 0.4.0 by restoring the backup from before the upgrade. No disk was lost, but the agents resent nothing.

**Cause.** The agent's disk had gained a version for two new keys of the holdings, and every file's header said so. Release 0.4.0 takes any other header for damage, and deletes the copy.

**Fix.** Headers say 3 again, since 0.4.0 can read the files and passes over the new keys. The holdings state version 4 themselves.

**Not built.** A header of 4 only when the new keys are in use would cost a full or emptied agent its whole copy.

**Left.** Release 0.4.0 does not resend the overflow.

**Test.** `TestTheFourthReleaseKnowsTheHeaderOfEveryFile`, which failed before.
