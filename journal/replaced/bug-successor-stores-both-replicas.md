**Replaced.** This entry is about a mechanism that is gone. Its subject: choosing an HA pair's replica at each write.

# An agent that took over an HA pair stored scrapes of both replicas

**Found by** reading, and by the independent check of the fixes to HA pairs.

**How it showed.** After a takeover or an upgrade, a few scrapes of both replicas lay side by side. If the agent had yet to see the other replica, one's whole backlog was stored, so `sum_over_time` doubled.

**Cause.** The terms were only on the last agent's disk. To the next agent the first replica to write was a sender with no partner, which must lose nothing.

**Fix.** The agent leaves each group's record at the controller, in a renewal of its lease, before it stores a new term's samples. The reply that grants a group has the record. A write waits at most 1 s for that,
and not at all once a call has failed, so a failover needs no controller. The controller says when it last heard from a holder that lost its lease, and later samples count as nobody's.

A release that kept no terms has nothing to hand over. So for 20 s from a process's first write, a sample that lies within a run of unknown origin waits for a second replica to show itself.

**Real servers showed a second cause.** Two Prometheus servers, with six targets at 5 s and four queues each, wrote to an agent that was cut off from the controller and then from everything. Both sent the successor two minutes of backlog.
After one wait in vain, a sample's age counted as waiting, so each replica gave up on the other at once: the lead passed 4,349 times in one run. Now its age counts only against a leader that is silent, or has no backlog.
`TestABacklogWaitsForALeaderThatIsSendingItsOwn` shows that. In five runs since, no p99 or ratio was wrong, and 28 of 30 targets had at most two pairs of scrapes close together.
**The other two had both backlogs stored, for a cause that was not traced.** `test/known/clients/takeover-after-partition-stores-both.py` is that run.

**Rejected.** Putting the records in the lease: it is written again every 20 s, and it ends with the first takeover of any of its groups.
Telling replicas apart by the phase of their scrapes: a sender with no partner may send in any order, and would lose samples.

**Tests.** `TestASuccessorKnowsWhoseTheLastSamplesAre` and `TestATakeoverStoresNoScrapeOfBothReplicas` in `internal/role/agent/replicas`, and `TestANoteReachesTheNextHolderOfItsGroup` in `internal/role/controller`.

**The batch in doubt.** An agent that returns stores the batch that it could not finish. If the lead had passed at the successor, that was a part of a scrape of which the rest had been dropped.
The sender's first request to the successor is that same batch, so the successor stores its scrapes whole, whoever leads by then: `TestABatchInDoubtIsCompletedAfterATakeover`.
Doing so for any of the old leader's next scrapes, and not only those that come in its first 7 s, stored both replicas with no batch in doubt.
Leaving the batch out was rejected: the agent's log cannot tell it from one that was acknowledged.

**What remains.** If the sender dies too, the batch in doubt is [a dead leader's half](bug-dead-leader-leaves-half-a-scrape.md): `TestABatchInDoubtAddsNothingAfterATakeover` is marked as expected to fail.
An upgrade, and an agent that was cut off, have [their own fix](bug-scrape-torn-across-a-restart.md).

**Cost.** One record in the catalog for each group, and one commit for each request that founds a group, pairs it or passes its lead. The record is new in format 3.
