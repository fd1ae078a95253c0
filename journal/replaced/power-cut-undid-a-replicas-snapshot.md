**Replaced.** This entry is about a mechanism that is gone. Its subject: the catalog in etcd.

# A power cut just after a restart left a controller panicking at every start

**Found by** the independent check of the core, with each replica on a file system of its own.

**How it showed.** Power failed within 4 s of a replica's restart. Each start then ended in `panic: failed to update; member unknown`. After a rolling restart of two, the controllers stayed down until disks were emptied.

**Cause.** A restarted replica joins anew and gets a snapshot. etcd renames that over its database without syncing the folder, and records the snapshot's index in the old, empty one. After the cut it took the empty one for current.

**Fix.** A start that finds the file of the log's newest snapshot still under its first name does the rename. That file has all that was committed since. Calling the disk damaged would have lost those commits if two replicas had it.

**Test.** `TestAPowerCutUndoesTheRenameOfASnapshot`.
