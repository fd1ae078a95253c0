**Replaced.** This entry is about a mechanism that is gone. Its subject: finding lost writes by pulses and receipts.

# An agent with a full disk dropped its log, and later signed for it

**Found by** the independent check of the operator's tools, at c6ea293.

**How it showed.** An agent's disk filled, and the agent was killed. The store was restored. The agent signed a whole receipt, so answers lacked acknowledged samples with no warning.

**Cause.** A full disk cannot sync the sample store, so the agent deletes its log to make room. Only the markers in the raw store then told a restart of those batches, and the restore took them.
[The catalog's record of newest writes](bug-agent-restored-with-the-store.md) covers most of this, but not the last seconds, nor a catalog that is restored too.

**Fix.** The agent first makes an empty file, whose name has the log's last position. That takes no block, and if even that fails the log stays.
A start that finds that marker nowhere signs short for every loss that began before it, and reports the marker in case no loss is known.

Never dropping the log was rejected. Samples are trimmed only after a sync, so a disk that the agent itself has filled would stay full for good.

**Test.** `TestAnAgentThatDroppedItsLogOnAFullDiskSignsShort` in `internal/role/agent`.

**Cost.** On a file system that cannot make an empty file when it is full, the agent refuses writes until somebody frees space.

**What remains.** Those samples are gone if the agent is killed on its full disk and the store loses them before its refill. Answers warn.
