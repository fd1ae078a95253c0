**Replaced.** This entry is about a mechanism that is gone. Its subject: the catalog in etcd.

# The catalog's format rose under a replica that was still running

**Found by** the upgrade test, on busy cores, from both releases in one run.

**How it showed.** The last old controller got SIGTERM, and exited with status 1: "it has format 3, and this version reads up to 2".

**Cause.** Its port closes before it stops following the catalog. The leader took half a second of silence to mean that no old replica ran. A slow one would have been stopped in the same way.

**Fix.** The format rises at once only if every replica answers. With some silent, the others must agree for 30 s.

**Test.** `TestTheFormatRisesOnlyOnceNoOlderReplicaRuns` in `internal/role/controller`.

**Cost.** With a replica down, what needs the new format begins 30 s later.
