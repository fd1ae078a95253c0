**Replaced.** This entry is about a mechanism that is gone. Its subject: cortex as the store.

# After a power cut, Cortex showed samples in series that they were never written to

**Found by** the independent check on Cortex.

**How it showed.** New series get late samples. One replica loses power, and with it the end of its main log (`wal`), but not of its log of
late samples (`wbl`). Other series are then created, and the replica restarts cleanly. `errors_total` had 220 samples where 20 were written,
in 17 of 30 answers, with error 0. No resend can take a sample away.

**Cause.** The TSDB files late samples and full chunks under series numbers, but takes the next free number from the main log alone. The lost numbers
went to new series, and the next start replayed the old records into them. Our tests missed it since their rings had no block yet: such a ring
compacts at each start, which empties `wbl`.

**Fix.** `terrace cortex` starts a replica. It finds the highest number in `wbl` and `chunks_head`, and if the main log does not reach that, logs an empty series
with the next. It first cuts off a torn end, because a record after the damage would be dropped. That has a second gain: when Cortex repairs the log itself it does not read `wbl` at all,
and so lacks hours of late samples.

Considered, and not built:

- *Delete `wbl` and `chunks_head` after an unclean stop.* It throws away good samples at every kill, and needs a record of how the last stop went.
- *Have the controller flush a restarted replica.* A second restart before the flush has the same effect, and the admin call may not be reachable.
- *`flush_blocks_on_shutdown`.* It does nothing for two cuts in a row.

A ring that was started directly, as the earlier manuals said, still had the bug. So the shipped file has a line that only the launcher turns into a comment. Without it Cortex
stops with "field put terrace cortex before the command that starts Cortex not found" (`TestCortexDoesNotStartWithoutItsChecks`). A ring that keeps an earlier file starts as before, and has the bug as before.

**Test.** `TestAPowerCutMovesNoSampleToAnotherSeries`. Without the repair a series of one sample had 3 (late samples) and 469 (full chunks), which confirms the guess that `chunks_head` has the same flaw.
With real Cortex the first case gave 0 wrong answers of 30, in two runs. Its script had to start Cortex through the launcher, and is otherwise unchanged.

**Cost.** Operators change one command. A start reads the logs twice, which was not timed. A replica whose numbers were already reused is not mended.
