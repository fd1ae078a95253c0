**Replaced.** This entry is about a mechanism that is gone. Its subject: the catalog in etcd.

# Renaming the core machine started a new cluster

**Found by** the second independent check of the operator's tools.

**How it showed.** `core` became `core1` in the fleet description, with the same `--data`. The nodes came up, and exact answers were first nothing and then 40 for 80.

**Cause.** A node's folder is named after its machine, so the store and the controller started empty beside their own folders. The other nodes [followed them](bug-restored-catalog.md).

**Fix.** They no longer follow. And `terrace start` refuses to make an empty store beside another's folder, and says how to go on. A controller needs no such check: an empty one is refused by the store's markers.

**Test.** `TestARenamedMachineDoesNotStartAnEmptyStore`. The script gets a refusal.

**Cost.** To start afresh under a new name, move the old folder away first.
