# An agent whose clock was days ahead deleted its samples

**Found by** the independent check of the core.

**How it showed.** An agent's clock was 3 days ahead for 30 s, during a checkpoint. The store was then restored from a backup, and the agent confirmed the repair. Answers had 11 for 1,111, with no warning.

**Cause.** Samples aged out by the wall clock alone. So did debts, released claims, former members and expected markers, which say what to send again.

**Fix.** They age by the wall clock, but at most 30 minutes past the newest published position, carried on by the monotonic clock. The store takes no position from its future.

That alone caused a new bug, which the independent check of this fix found. After a stop that outlasted the store's retention, the agent still expected its last marker, and reported a loss that never was.
So where the two times differ, expected markers and former members go by the store's clock. Its first reading in a process counts for all the rest too.

**Test.** `TestAClockThatIsDaysAheadAgesNothingOut` and `TestAMarkerThatExpiredWhileItsAgentWasOffIsNoLoss`.

**Cost.** One read of the store's clock after a stop of over 30 minutes, and one in each look while the agent's clock is that far ahead.

**Not covered.** If the store has the same wrong clock and takes a position by it, or has it as the agent starts, the agent believes both.
