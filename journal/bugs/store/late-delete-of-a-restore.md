# A restore's late DELETE stopped the store (2.8)

**Found by** a model testing the operator's tools. A proxy held one DELETE for 6 s. The restore exited 0, and then every write got 503.

**Cause.** A restore deleted `store` to stop the former owners, and later created that key again. That broke the bucket's own rule, since a request that has timed out may still arrive.

**Fix.** It overwrites `store` twice, each time with `If-Match`: first with its own mark, and then with the new store. A late copy of either finds another content.
One write would not do, since the former owners must have stopped before the gaps get their end.

**Test.** `TestNoLateRequestOfARestoreHarmsTheStore` delays each write and deletion of two restores in turn.

**Limits.** A server that ignores `If-Match` keeps the bug. MinIO was run, and Ceph was not. A node of 0.4.0 calls the mark a damaged `store`, and waits.
