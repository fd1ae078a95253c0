# An agent whose clock was days ahead deleted its samples

**Found by** the independent check of the core.

**How it showed.** An agent's clock was 3 days ahead for 30 s, during a checkpoint. The store was then restored from a backup, and the agent confirmed the repair. Answers had 11 for 1,111, with no warning.

**Cause.** Samples aged out by the wall clock alone. So did debts, released claims, former members and expected markers, which say what to send again.

**Fix.** They age by the wall clock, but at most 30 minutes past the newest published position, carried on by the monotonic clock. The store takes no position from its future.

That alone caused a new bug, which the independent check of this fix found. After a stop that outlasted the store's retention, the agent still expected its last marker, and reported a loss that never was.
So where the two times differ, expected markers and former members go by the store's clock.
At first that clock's first reading in a process counted for the samples too. A second independent check showed that an agent which boots days ahead beside the store then deleted them, and confirmed a restore with 1 of 101.
Now only a write ages samples out, so those of an agent that was off stay until it writes again.

**Test.** `TestAClockThatIsDaysAheadAgesNothingOut` and `TestAMarkerThatExpiredWhileItsAgentWasOffIsNoLoss`.

**Cost.** One read of the store's clock after a stop of over 30 minutes, and one in each look while the agent's clock is that far ahead.

**Open.** If the store has the same wrong clock and takes a write by it, the agent believes both, and deletes its copy (`TestAWriteByASharedClockThatIsDaysAheadAgesNothingOut`).
In that test it signs no receipt for a later loss, so the loss does not pass as mended. A rule that made such a receipt short was tried and dropped, since nothing reached it.

A second attempt had an agent age its samples by its running time for 51 hours after any jump. On real processes, with clocks 3 days ahead for 4 minutes and then a restore from before that, it changed nothing: 11 of 111, with a warning.
The restored store refuses what was written by the wrong clock as too far in the future, so the resend never gets to the older samples. If the controller shares the clock, its markers are refused too, and new hosts get 503.
A fix must take back such samples and positions as well. The attempt also kept the samples of any agent that was off for days, so it was dropped.
