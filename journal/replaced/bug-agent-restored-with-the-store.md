**Replaced.** This entry is about a mechanism that is gone. Its subject: finding lost writes by pulses and receipts.

# An agent that was restored with the store signed a whole receipt

**Found by** the independent check of the fixes for lost writes.

**How it showed.** The store and an agent went back to backups of one moment. Answers had 5 of 20 acknowledged samples, and no warning.

**Cause.** An agent knows an old disk only by its markers in the store, which had gone back too.

**Fix.** Nothing that is written in a folder can tell it from its backup, but the file system can: no program can set a file's time of birth.
An agent that finds itself on a copy signs *short* for any loss that began before then, until it has once met a store with no loss open.
The independent check of that restored the controller too, whose store then passed for whole until other nodes came back. So the doubt stays if agents were being asked to look at that time
(`TestACopyThatStartedBesideADoubtedStoreSignsShortMuchLater`). A clone under a new name signs for itself, and not for its original.

A snapshot of a whole disk keeps the time of birth. So the leader also follows each member's newest write. The embedded store lists those, and on Cortex it reads the markers.
Before an agent signs for a loss from before its start, it asks whether there was one that it does not know, and it waits for the answer.

The first version kept those writes in the leader's memory, and only for the embedded store. But an operator who restores disks may well stop the controllers first.
They are now one record of the catalog, saved less often the larger the fleet is. A write is dropped for a newer one only once a later look at the ring has found no loss between them:
otherwise the restored agent's first write would hide the one that it lacks.

| Not chosen | Why |
|---|---|
| The time of a file's last change | `chown -R` moves it, and so does the manual's backup script, which makes hard links. |
| Any restart of the machine counts | A site that loses power would have a lasting warning for nothing. |
| A lasting warning whenever the catalog has gone back | It was tried. It covers the agent that went back too, but then every restore of the core warns for good, though all is back. |
| An engine's cursor as the witness | It needs a plan, and the receipt is signed before any round. |

**Tests.** `TestAnAgentThatGoesBackWithTheStoreSignsShort` and `TestACopyOfADiskThatHasMetAWholeStoreSignsWhole` in `internal/role/agent`, `TestANewLeaderKnowsAnAgentsLastWriteBeforeALoss` in `internal/role/controller`, and `TestWhatAnAgentLosesWithTheStoreIsWarnedOfForGood` and `TestASnapshotOfTheStoreAndAnAgentIsWarnedOf` in `test/cluster`.

**Cost.** An agent whose folder is moved by copying while a loss is open causes a lasting warning, though it may have had everything. The leader makes one more call a second to the embedded store,
or a read of each ring every 2 s, and one more commit every 5 s. Past 500 agents both are 10 ms apart for each agent. An agent that restarts in a loss signs only once it reaches a controller.

**What remains.** Nothing tells if the catalog goes back with both (`TestASnapshotOfAnAgentThatGoesBackWithTheStoreAndTheCatalogSignsShort`).
If the engines go back too, nothing can: each disk is then just as after a loss of power at that moment. If one ran on, its cursors could, which is not built. Nor is a snapshot found out that is newer than the leader's last reading, or than its last save if it dies.
That is 1 to 7 s in a fleet of 500, and 400 s on Cortex with 40,000 agents.
