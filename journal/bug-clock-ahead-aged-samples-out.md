# An agent whose clock was days ahead deleted its samples

**Found by** the independent check of the core.

**How it showed.** An agent's clock was 3 days ahead for 30 s, during a checkpoint. The store was then restored from a backup, and the agent confirmed the repair. Answers had 11 for 1,111, with no warning.

**Cause.** Samples aged out by the wall clock alone. So did debts, released claims, former members and expected markers, which say what to send again.

**Fix.** All of them age by one time: the wall clock's, but at most 30 minutes past the newest published position, carried on by the monotonic clock. The store takes no position from its future.

**Test.** `TestAClockThatIsDaysAheadAgesNothingOut`.

**Cost.** After a stop of over 30 minutes, an agent keeps its samples longer by that much, until its next write.

**Not covered.** If the store has the same wrong clock and takes a position by it, the agent believes both.
