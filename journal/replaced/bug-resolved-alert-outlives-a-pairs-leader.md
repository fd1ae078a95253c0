**Replaced.** This entry is about a mechanism that is gone. Its subject: choosing an HA pair's replica at each write.

# An alert that had resolved stayed live for five minutes when a pair's leader died

**Found by** the independent check of clients and connectors, as a lead.

**How it showed.** A rule's series ended on the other replica an evaluation sooner than on the leader, and the leader then stopped. Nothing ended the stored series.

**Cause.** The other's staleness marker had the time of the leader's sample, and was dropped. A replica sends a marker once.

**Fix.** A dropped marker is kept as a cut at the next evaluation. It is stored if its sender comes to lead that evaluation, and the series has no later sample.

**Test.** `TestAnAlertThatHasResolvedEndsThoughTheLeaderDies` in `internal/role/agent/replicas`.

**What remains.** The cut is only in memory. A series that only the dead leader had stays live too, as it would with one server.

**Cost.** None was seen.
