**Replaced.** This entry is about a mechanism that is gone. Its subject: finding lost writes by pulses and receipts.

# A restore took blocks that had been added to the store, with no warning

**Found by** the independent check of the operator's tools, at c6ea293.

**How it showed.** A block was put in the store's folder, and summaries took it in. After a restore from an earlier backup, raw answers lacked it, summaries still counted it, and nothing warned.

**Cause.** An added block was listed for summaries, but not counted as a [direct write](bug-direct-write-lost-unannounced.md). So the agents' receipts passed for proof that all was back.
The store also knew its own blocks only after a clean stop.

**Fix.** It keeps the file of its own blocks at all times, and looks for others at a start and whenever the TSDB loads blocks. It counts a direct write until the leader has saved that.
Such a loss is then a lasting one, and the plan is rebuilt.
A warning reaches only 50 hours back from its loss. So the catalog also keeps how far back added blocks go, and lost ones get a warning of their own.

A kill just after a compaction must not make its block pass for an added one. So the file first gets the minute in which that block will be named.
A mark in `meta.json` was rejected: a block from another store's folder would have it too.

**Tests.** `TestAnAddedBlockThatARestoreTakesIsWarnedOf` in `test/cluster`, and `TestAnAddedBlockIsADirectWriteUntilTheCatalogKnows` in `internal/role/raw`.

**Cost.** Two small synced writes for each block that the store makes, and for each start.
