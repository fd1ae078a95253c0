**Replaced.** This entry is about a mechanism that is gone. Its subject: the embedded store.

# One failed delete in a merge lost hours of every series

Found by the independent check of the write path.

## How it showed

One `fsync` that returned EIO, or one block that the store could read but not delete, while the embedded store removed blocks that it had just merged.
Raw answered 840 to 990 of 1,080 acknowledged samples, with no warning, from the next restart on. The store stayed ready.

## Cause

After a merge the TSDB reloads its blocks, and deletes the new one if that fails. But the reload is also what deletes the parents, so it can fail with some of them gone.

## Fix

The compactor's wrapper returns no names from a merge. The TSDB uses them only for that clean-up: the reload finds the block by itself.
Cuts of the head and moves of late samples have the same clean-up, but their samples are still in the logs.

Two relatives were found by reading. The independent check of the core then showed the second, with answers of 258 for 1,000.

- A start logged an error for a block that it could not finish deleting. Any error in the TSDB's log counts as a failed disk, so that store would never have started. That one is now harmless.
- A reload passes over a block whose `meta.json` it cannot read, and the store served reads without it until it reopened. It now refuses them.

Blocks that an earlier version deleted are gone, and nothing on the disk says so.

## Tests and cost

`TestAMergedBlockOutlivesAFailureToDeleteItsParents` and `TestABlockThatCannotBeReadIsNotLeftOutOfAnswers`. Both scripts of the check now get 1,080. It costs nothing.
