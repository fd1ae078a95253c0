# A raw node refused the restored store (2.12)

**Found by** a model testing the operator's tools. After the loss of its disk, a raw node started once, made an empty store and bound itself to that. After the restore it exited.

**Cause.** Its binding could not tell an admin's restore from a wrong `--bucket`.

**Fix.** A restore keeps the former store under its own prefix. A raw node that finds its own store among those takes the new one. Other nodes still need `--replace-store`.
A raw node that is running meanwhile exits once, and says to start it again.

**Test.** `TestARawNodeServesABackupThatIsRestoredOverItsEmptyStore`.

**What remains.** If the admin deletes the empty store first, and keeps the node's `store-id`, the node needs the flag that it names.

## A backup from before the upgrade did not start

A second upgrade makes a store with other logs and positions, so it cannot share the first one's id. The other nodes refused it.

**Fix.** `terrace up` moves its nodes to the new store, if the old files had no receipt of an upgrade. A wrong `--bucket` or a missing `store` leaves that receipt, and is still refused.

**Test.** `TestTerraceUpStartsOnABackupFromBeforeItsUpgrade`.

**What remains.** Nodes on several machines need `--replace-store`, as the manual says. They cannot tell this store from a trial upgrade of a copy, which they must refuse.
So does a `terrace up` that is killed between the upgrade and its nodes' start.
The script backup-from-before-the-upgrade-is-refused.py shows the first case.
