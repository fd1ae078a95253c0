**Replaced.** This entry is about a mechanism that is gone. Its subject: the embedded store.

# After a kill, the embedded store showed half of a write

**Found by** the independent checks of the core and of the operator's tools.

**How it showed.** The store was killed during one write of 420,000 samples or more. `sum(started) - sum(finished)` was then 33,360 for 0, until the agent's retry, or for good without one.

**Cause.** A large write is committed in parts, and only memory hid the first ones. The same holds for any write that takes several records: late samples have a log of their own,
and floats and histograms never share a record.

**Fix.** Such a write is first synced to a file in `redo`, with just the samples that the store has admitted. A start finishes it before it serves anything.
Undoing it instead would need the same list, and the TSDB cannot delete late samples from its head. After a failure of the disk, the write stays hidden until the database is opened again.
A file that has ended three starts is dropped, so that one write cannot keep the store down.

**Also.** A kill that cut a record at a page's end was taken for damage, and opened a loss for nothing. The reader's error was compared whole, and it has a prefix.

**Tests.** `TestAKillLeavesNoPartOfALargeWrite`, `TestAStartFinishesAWriteOfSeveralRecords`, `TestARecordThatACrashCutsAtAPagesEndIsNoDamage`.

**Cost.** A write that is late, large, or has both floats and histograms is encoded and written once more, and waits for two more syncs. One of floats in order pays nothing.
