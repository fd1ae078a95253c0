# A newer binary's backup could not take a cluster back (31.23)

**Found by** a model testing the operator's tools.

**How it showed.** The first step of an upgrade from 0.4.1, the backup, was taken with the new binary. After the upgrade 0.4.1 refused that backup: "format version 3 is unknown".

**Cause.** The backup's mark holds the store's manifests, and was written in the binary's version whatever theirs was.

**Fix.** The mark takes the latest version among those manifests. Later versions only add fields, which are left out while empty. An owner writes a manifest before any record,
so once a later release has served one log, the backup has that release's version.

**Tests.** `TestABackupHasTheVersionOfItsStoresNewestManifest` fails without the fix. In `TestAnEarlierReleaseRestoresThisOnesBackupOfItsStore`, the real 0.4.0, 0.4.1 and 0.5.0 each restore and serve one.
The tester's script failed before the fix and passed after it.

**Cost.** None in time or space. A restore still writes its own release's version, so the old binary must do the restore. Backups that 0.5.0 has made of a 0.4 store stay closed to 0.4.
