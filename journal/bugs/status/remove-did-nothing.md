# `terrace node remove` reported success and changed nothing

**Found by** the independent check of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| Status listed `w1~2` as late. Removing that name succeeded, and it stayed. So did a mistyped id. | Only agents' ids were looked up, and an unknown one passed for a removal that was repeated. | A member's name is taken too. An unknown id is refused, unless it is of one of the last 64 nodes that were removed. |
| An agent was stopped and removed. A restore of a later backup then warned of it, and removing it again did not help. | The catalog did not say when it was removed, so it owed a receipt until its claims had lapsed. | It records that. The agent owes nothing for a loss that begins later, unless it has enrolled or been seen to write since. |

A removal after the loss began ends no warning, since that agent may have had the only copy.

The independent check of the fix restored the catalog too, from between a removal and that agent's return, and read 22 of 42 with no warning. A removal now counts only if the catalog has not gone back since.
A store that starts on a copy of its folder while no controller runs counts as that too, since the catalog may have been restored with it. Answers then warn of such an agent, as they did before this fix.
Keeping removals through such a start was tried. `test/known/nodes/moved-store-warns-of-a-removed-agent.py` then holds, but the test's case with a restored catalog loses its warning: the two leave the same files.
`TestAStoreThatMovesAsItsControllersRestartLeavesNoWarningOfARemovedAgent` shows it quickly, and is expected to fail.
Asking whether the controller's own folder is a copy would not part them, since a snapshot of its disk passes for the folder. A needless warning is better than a missing one, so that script stays open.

**Tests.** `TestAnAgentThatWasRemovedBeforeTheBackupLeavesNoWarning` in `internal/role/controller`, and `TestAMemberIsRemovedByTheNameThatStatusLists` in its `rules`.

**Cost.** The operator's word is trusted. If a removed agent writes again without reaching a controller, and the store loses that before the leader has seen it, nothing warns while that agent is away.
