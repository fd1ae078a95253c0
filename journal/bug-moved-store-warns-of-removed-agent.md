# A moved store warns of an agent that was removed before

**Found by** the independent check of the operator's tools. **Open.**

**How it showed.** An agent was removed. The embedded store was then stopped cleanly and moved to another address, for which the controller had to restart. Answers warned of that agent for good, though nothing was lost.

**Cause.** A controller that starts on a copy of its store must allow that both were restored. Such a catalog may have lost the agent's return, so it disregards earlier removals.

**Why it stays.** The two disks are the same after a move as after a restore of backups from a clean stop. Trusting the removal would hide a real hole, which `TestAnAgentThatWasRemovedBeforeTheBackupLeavesNoWarning` forbids.
Aggregators that ran throughout could vouch that the catalog has lost nothing. That was not built.

**Test.** `TestAStoreThatMovesAsItsControllersRestartLeavesNoWarningOfARemovedAgent` in `internal/role/controller`, marked as expected to fail.
