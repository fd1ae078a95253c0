# A refresh went back to before a step that had once been asked for ahead of time

**Found by** the history checker, with seed 60173, during `cut the power of a ring under a killed agent`.

**How it showed.** A graph ended at 17:32:00, with its last step from raw. 1.3 s later the same engine ended it at 17:31:45.
The record shows that the engine had served that graph up to 17:32:00 at 17:29:01 too, for a viewer whose range ended three minutes ahead.

**Cause.** An engine noted each served time once, with the moment of its first serving. That marked 17:32:00 as a fast clock's, which sets no floor for other viewers.
The later answer found the time noted already, and added nothing. The fault only made the panes late enough for that to show.

The same mistake let a note expire while its time was still being served. And an answer that a holder gave from a generation which the asker had yet to hear of was noted only under the asker's.

**Fix.** Each answer renews the note of its time. It is noted under its own generation too.

**Tests.** `TestATimeThatWasFirstServedAheadIsAFloorOnceItHasCome`, `TestATimeThatIsServedAgainIsRememberedAfresh` and `TestAnAnswerFromAHoldersLaterGenerationIsAFloorInIt` in `internal/execution/query`.

**Cost.** Each answer copies a list of up to 32 notes. That was not timed.
