# An agent that was restored with the store signed a whole receipt

**Found by** the independent check of the fixes for lost writes.

**How it showed.** The store and an agent went back to backups of one moment. Answers had 5 of 20 acknowledged samples, and no warning.

**Cause.** An agent knows an old disk only by its markers in the store, which had gone back too.

**Fix.** Nothing that is written in a folder can tell it from its backup, but the file system can: no program can set a file's time of birth.
An agent that finds itself on a copy signs *short* for any loss that began before then, until it has once met a store with no loss open.
A clone under a new name signs for itself, and not for its original.

| Not chosen | Why |
|---|---|
| The time of a file's last change | `chown -R` moves it, and so does the manual's backup script, which makes hard links. |
| Any restart of the machine counts | A site that loses power would have a lasting warning for nothing. |
| The catalog keeps each member's newest position | It would have to be saved every few seconds, for every agent. |
| An engine's cursor as the witness | It needs a plan, and the receipt is signed before any round. |

**Tests.** `TestAnAgentThatGoesBackWithTheStoreSignsShort` and `TestACopyOfADiskThatHasMetAWholeStoreSignsWhole` in `internal/role/agent`, and `TestWhatAnAgentLosesWithTheStoreIsWarnedOfForGood` in `test/cluster`.

**Cost.** An agent whose folder is moved by copying while a loss is open causes a lasting warning, though it may have had everything.

**What remains.** A snapshot of a whole disk keeps the time of birth, and so does a copy that overwrites files in place. `TestASnapshotOfAnAgentThatGoesBackWithTheStoreSignsShort` shows it.
