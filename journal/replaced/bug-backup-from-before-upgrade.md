**Replaced.** This entry is about a mechanism that is gone. Its subject: clusters of mixed releases.

# A backup from before the upgrade was refused as another cluster's

**Found by** the independent check of the operator's tools.

**How it showed.** The store was restored from a backup that the first release had written. The cluster did not start, and offered only the remedy for a store that is gone for good.

**Cause.** That release stamped nothing, and a store without the stamp was always another.

**Fix.** A store with no stamp of any cluster is this one's if it has a marker at the very millisecond at which one of the catalog's claims or shards was made, before the catalog was bound. It is stamped again, and agents send the rest. And an unstamped catalog derives its identity from its oldest claim, so that one which is restored with its store gets the identity that its nodes know.

**A first attempt** took any such marker, which needed no new field. `TestAnEmptyStoreIsRefusedUntilItIsAccepted` then failed once: a store is checked after it has answered, so a wiped one had been sent the newest marker, and passed for a backup.
So the catalog records where it was when it was bound. One that 3e0808c bound has no such record, so it makes it once it is upgraded and has found its store stamped.
If the backup is restored before that, nothing tells it from a wiped store, and it needs `--replace-store`.

**Tests.** `TestAStoreFromBeforeItsStampIsRecognised`, and the same `ByACatalogThatWasBoundInFormat2`. The script failed on the old binary, and holds.

**Cost.** While it refuses a store, the leader makes two more reads of it every 2 s.
