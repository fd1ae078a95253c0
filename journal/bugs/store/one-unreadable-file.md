# One file with a read error closed a log, or could not be repaired (1.15)

**Found by** a model testing the store. With EIO on a manifest's first copy the log never opened. With EIO on a block's chunks `repair-block` failed each time.

**Cause.** Only a missing object or a wrong checksum counted as lost. Any other error was taken for a passing one, for ever.

**Fix.** A manifest's second copy is tried after any error. A folder calls a file unreadable if a read gives EIO five times, and after each a new file can be written, synced and read.
That counts as damage for blocks, segments, claims, roll-ups, the catalog's snapshot and backups.
Taking every EIO for damage would have given up sound data whenever a whole disk fails for a moment.

**Tests.** `TestOnlyALastingErrorOfOneFileMakesItUnreadable`, `TestASalvageGivesUpAFileOnlyIfItIsUnreadable`, and those in objectlog/unreadable_test.go.

**Cost.** A read that fails takes up to five syncs longer. On a full or read-only disk nothing counts as unreadable.
