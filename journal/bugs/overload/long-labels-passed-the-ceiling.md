# Reads of long labels passed the ceiling (6.3)

**Found by** a model testing the store. Merges and look-ups took 285 to 334 MiB on a node of 256.

**Cause.** A cursor bounded a batch by the bytes of the index, where a label is two numbers, and then spelled all its labels out.

**Fix.** A batch also ends by its decoded bytes. They are bounded, and still not charged.

**Test.** `TestACursorSpellsOutOnlyABatchOfLongLabels`, which fails with the fix undone. `merge-of-long-labels-passes-ceiling.py` now peaks at 237 MiB, before the merge, and no merge fails.
`one-query-of-long-labels-passes-ceiling.py` peaks at 209 MiB, and its look-up is answered. Both controls pass.

**Cost.** Pages of an index with long labels are read more often. That was not measured, nor was the merge of 400 MB of distinct values.
