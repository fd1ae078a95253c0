**Replaced.** This entry is about a mechanism that is gone. Its subject: the embedded store.

# A slow copy of the running store did not start

Found by the independent check of the operator's tools. `tar` of the folder, to a slow target while the store moved late samples and merged blocks, gave a block without its index. The manual had no way to take a backup.

Files move during a copy, so it must be of one moment. The store already recovers from whatever one moment holds, as it does after a loss of power.
The manual now has a script that pauses the process, links every file, and copies the two segments that still grow. The slow part then runs on files that no longer change.

Links alone would not do. The linked in-order log would go on gaining markers, while the late samples that they vouch for went to segments that the copy lacks. No agent would send those again.

`TestTheManualsBackupIsWholeUnderLoad` runs the script from the manual five times, to a slow target, during late writes, moves and merges, and opens each archive.
The pause lasts for a copy of up to 256 MiB.

The catalog is small, so its script keeps a replica paused for the whole copy. `TestTheManualsBackupsOfStoreAndCatalogLoseNothingUnderLoad` in `test/cluster` runs both scripts
while new hosts enrol and write, restores both, and counts every acknowledged sample from raw and from summaries.
