# A certificate that had ended went on working

**Found by** the independent check of the operator's tools, as a lead.

**How it showed.** Nodes whose certificates had ended were served for as long as their connections stayed open.

**Cause.** TLS checks a certificate at the handshake, and calls between nodes share one connection for good.

**Fix.** Both ends compare the other's certificate with the clock at each call. A call between replicas lasts as long as its connection, so their port closes that when the caller's certificate ends.

**Tests.** `TestAConnectionDoesNotOutlastACertificate` and `TestAReplicasConnectionEndsWithItsCertificate`.

**Cost.** A cluster whose certificates are not renewed stops when they end, and not at some later reconnection. Status warns 30 days before.

**What remains.** A replica checks the one that it calls only at the handshake, since that client is etcd's.
