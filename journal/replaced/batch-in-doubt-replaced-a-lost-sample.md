**Replaced.** This entry is about a mechanism that is gone. Its subject: finding lost writes by pulses and receipts.

# After a restore, a restarted agent's batch in doubt replaced an acknowledged value

**Found by** the independent check of the core.

**How it showed.** One agent acknowledged 1. The store hung, and a second agent answered 503 to a 2 for the same sample. All nodes were stopped, the store was restored, and the second agent started first. The sample was 2 for good.

**Cause.** A start sent every undecided batch of its log past the [gate for writes](bug-rival-of-an-early-sample.md). The record of a decision is not synced, so such a batch may have been acknowledged, and be the only copy.

**Fix.** The agent syncs a record before it tells a batch's senders to retry. After a restart that batch meets the gate as it would have without one, and is given up if the loss stays open. The same script then read 1, with no warning.

**Test.** `TestABatchInDoubtReplacesNoLostSampleAfterARestart` in `internal/role/agent`.

**Cost.** Two syncs for each batch in doubt, and a new optional key in the log.

**What remains.** An agent that is killed during the first attempt, or cannot write that record, leaves a batch that still passes the gate. Answers then warn (`TestABatchThatACrashCutShortReplacesNoLostSample`, expected to fail).
Holding back every undecided batch was rejected by reading: the loss waits for that agent's receipt, so the batch would be given up, and after a power cut it may be an acknowledged one.
