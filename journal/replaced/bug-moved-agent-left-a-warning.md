**Replaced.** This entry is about a mechanism that is gone. Its subject: finding lost writes by pulses and receipts.

# An agent that had changed its address left a warning for nothing

**Found by** the independent check of the operator's tools.

**How it showed.** A cluster was resumed on another port, and its store was later restored. All came back, and answers warned until `terrace node remove`.

**Cause.** The agent's former member could have been a clone's original.

**Fix.** Only one process can hold a folder's lock. So an agent that has the [very folder](bug-agent-restored-with-the-store.md), on the same machine, signs for its former member as for itself.

The other way round, an old copy signed for a member whose later markers the restore had taken, and `terrace node remove` then ended a true warning.
An agent now reads its former members' markers at each look, and signs no more for one that it has seen write on.

**Test.** `TestWhatAnAgentAtANewAddressSignsForItsFormerSelf`.

**Cost.** One more read at each look, for 50 hours after a move.

**What remains.** An agent that has moved to another machine, or as a copy, still needs `terrace node remove`. Nothing tells that from a clone.
Excusing a former member that the leader has not seen write was tried. It ends the warning, but also if the original wrote its one batch after the leader's last reading, or while no leader ran.
That is a hole with no warning, so it was not kept. [The same two histories](bug-backup-with-the-last-pulse.md) stand in the way of any other rule.
