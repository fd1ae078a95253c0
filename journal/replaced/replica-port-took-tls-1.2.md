**Replaced.** This entry is about a mechanism that is gone. Its subject: the catalog in etcd.

# The controllers' replica port took TLS 1.2

**Found by** the independent check of the guards.

**How it showed.** A client with a controller's certificate and TLS 1.2 was let in, though the manual says 1.3.

**Cause.** That port is set up by etcd's transport, whose default is 1.2, and not by `platform/certs`.

**Fix.** Its minimum is 1.3.

**Test.** `TestReplicasTalkOverMutualTLS`. The first script passes.

**Cost.** None: all released replicas speak 1.3.
