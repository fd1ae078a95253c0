# A restore or a long stop ended an export (35.3)

**Found by** a model that tested 0.5.0's export against real receivers.

**How it showed.** After a restore to before its place, the export ended and advised deleting its cursors. The store then had 40 samples, and the receiver 30.

**Cause.** A log that has lost or forgotten a position cannot say what came after it, and the export asked nothing else.

**Fix.** It asks for all headers, and plans those of records that are newer than its cursor, less ten minutes for a wrong clock. The ledger leaves out what was taken. The script now gets 40 of 40. The study would have made debts of these times. As a backlog they keep their order across hosts, which a stop of days needs.

**Cost.** After over 51 hours, one header stands for all of a source's past. The export then reads the 50 hours before its stop again, and repeats what its ledger has forgotten. It cannot tell an import in that header from history that it has sent, and leaves it out.

**Test.** `TestNoSampleIsForgottenWhateverTheReceiverDoes` draws restores. `TestAStopThatTheLogsHaveForgottenLosesNothing`.
