# A raw node refused the restored store (2.12)

**Found by** a model testing the operator's tools. After the loss of its disk, a raw node started once, made an empty store and bound itself to that. After the restore it exited.

**Cause.** Its binding could not tell an admin's restore from a wrong `--bucket`.

**Fix.** A restore keeps the former store under its own prefix. A raw node that finds its own store among those takes the new one. Other nodes still need `--replace-store`.
A raw node that is running meanwhile exits once, and says to start it again.

**Test.** `TestARawNodeServesABackupThatIsRestoredOverItsEmptyStore`.

**What remains.** If the admin deletes the empty store first, and keeps the node's `store-id`, the node needs the flag that it names.
So does a second upgrade of a backup from before the first. That makes a store with other logs and positions, so sharing an id would be wrong. The manual now gives the step.
