# A tail that could never be cut (1.5)

**Found by** a model testing the store. After 534,000 series with ids in three labels, every cut of a node of 512 MiB failed, and then all writes.

**Cause.** A cut held all of a window's symbols at once, which took more than the tail itself. Merges, imports and repairs build indexes in the same way.

**Fix.** Writes and merges of blocks end a block once its index takes an eighth of the ceiling, and begin another. Such a block is marked
as full, and is not merged, or the same merge would be planned for ever. Counting the cut's cost at admission would have freed no store that is stuck.

**Test.** `TestWritesAndMergesOfAnyLabelsFitInTheSameMemory`. `flood-of-ids-stops-all-writes-for-good.py` and its control now take every write.

**Cost.** A window with many distinct values keeps several blocks. A full block's description has version 2, which 0.4.0 refuses.
