# An agent that was restored with the store signed a whole receipt

**Found by** the independent check of the fixes for lost writes.

**How it showed.** The store and an agent went back to backups of one moment. Answers had 5 of 20 acknowledged samples, and no warning.

**Cause.** An agent knows an old disk only by its markers in the store, which had gone back too.

**Fix.** Nothing that is written in a folder can tell it from its backup, but the file system can: no program can set a file's time of birth.
An agent that finds itself on a copy signs *short* for any loss that began before then, until it has once met a store with no loss open.
The independent check of that restored the controller too, whose store then passed for whole until other nodes came back. So the doubt stays if agents were being asked to look at that time
(`TestACopyThatStartedBesideADoubtedStoreSignsShortMuchLater`). A clone under a new name signs for itself, and not for its original.

A snapshot of a whole disk keeps the time of birth. So the leader also remembers each member's newest write to the embedded store, which lists those each second.
Before an agent signs for a loss from before its start, it asks whether there was one that it does not know.

| Not chosen | Why |
|---|---|
| The time of a file's last change | `chown -R` moves it, and so does the manual's backup script, which makes hard links. |
| Any restart of the machine counts | A site that loses power would have a lasting warning for nothing. |
| The catalog keeps those positions | It would have to be saved every few seconds, for every agent. |
| An engine's cursor as the witness | It needs a plan, and the receipt is signed before any round. |

**Tests.** `TestAnAgentThatGoesBackWithTheStoreSignsShort` and `TestACopyOfADiskThatHasMetAWholeStoreSignsWhole` in `internal/role/agent`, and `TestWhatAnAgentLosesWithTheStoreIsWarnedOfForGood` and `TestASnapshotOfTheStoreAndAnAgentIsWarnedOf` in `test/cluster`.

**Cost.** An agent whose folder is moved by copying while a loss is open causes a lasting warning, though it may have had everything. The leader makes up to two more calls a second.

**What remains.** Snapshots of both, or an agent's backup from an earlier release, if the leader has changed since the agent's last write, or the store is not the embedded one. `TestASnapshotOfAnAgentIsFoundOutByANewLeader` shows it.
