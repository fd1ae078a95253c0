**Replaced.** This entry is about a mechanism that is gone. Its subject: finding lost writes by pulses and receipts.

# After a move, a restore had reads refused for 5 minutes

**Found by** the independent check of the operator's tools: 2 of 4 random sequences of restores, moves, removals and restarts ended with reads still refused.

**How it showed.** We ran 5 more sequences, and 2 ended so. In both, reads came back after 5 minutes, with a warning.

| Sequence | Who was waited for | State |
|---|---|---|
| An agent was replaced, `terrace node remove` failed, and the store was restored. | The old agent, which could have come back with its samples. | That wait is right. The removal is [mended](bug-stopped-sharer-never-late.md). |
| An agent was moved twice by copying, and store and catalog were restored from before that. | Its former members. A copy that is newer than the loss cannot sign for them. | Fixed. |

**Fix.** Once another member with the same id has signed, a member is waited for only for one look, unless it has written since the loss. A clone's original shows itself so while it sends. The warning stays.

**Test.** `TestReadsWaitForAFormerMemberOnlyIfItWrites` in `internal/role/controller`.

**Cost.** If clones share an id, one that is down causes a warning after one look, and not after 5 minutes.
