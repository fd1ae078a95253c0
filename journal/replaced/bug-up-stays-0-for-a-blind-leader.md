**Replaced.** This entry is about a mechanism that is gone. Its subject: choosing an HA pair's replica at each write.

# `up` stayed 0 when an HA pair's leader alone lost its targets

**Found by** the independent check of clients and connectors, at c6ea293.

**How it showed.** The other replica reached the targets, and its samples were stored. But the leader's `up` of 0 was stored just after each 1, so nearly every query read 0.

**Causes.** The other replica took the lead only with a scrape that was newer than all of the leader's in the group, which is rare if the group has many targets.
And the start of a wait was forgotten only when a newer sample was stored. So the blind replica's next sample seemed to have waited for a whole interval, and took the lead back at once.

**Fix.** A scrape may take the lead while it is less than an interval and 10 s behind. A wait ends when its sample is decided.

**Test.** The story "each server in turn loses all targets" of `TestATargetLooksAsOnOneOfTheServers`, in `internal/role/agent/replicas`. With only the first cause mended it failed 3 seeds of 24.
With real servers (`test/known/clients/real-replicas.py blind`), `up` read 0 at 71 points at c6ea293, and at none after. It depends on their phases: one run just before the fix passed too.

**If each replica loses another target of one group,** the lead stays. The leader's `up` of 0 is then dropped where the other's 1 stands for it: `TestUpIsOneIfEitherReplicaReachesTheTarget`.
That story failed 22 seeds of 24 before, and fails 3. Dropping the 0 whenever a 1 stands for it was tried, and kept the lead from passing when only the leader is blind.

**What remains.** The 0 is stored if it reaches the agent before the other's earlier 1: `TestUpIsOneThoughTheFailedScrapeComesFirst` is marked as expected to fail.
Making the leader wait would let the replicas [wait for each other](bug-replicas-wait-for-each-other.md). A leader for each target would mend it, but a group's note at the controller has room for one.

**Cost.** None.
