**Replaced.** This entry is about a mechanism that is gone. Its subject: choosing an HA pair's replica at each write.

# One hung request mixed the buckets of a histogram that an HA pair's rules made

**Found by** the independent check of clients and connectors, at c6ea293.

**How it showed.** Two Prometheus servers recorded `sum by (route, le)` of a histogram, and one request of the leader hung for its 30 s. Six evaluations in a row had
buckets of both servers: 48 of 1,200 histograms in `test/known/clients/real-replicas.py rules`. With rule files at different paths, and so at different times, none did.

**Cause.** Servers with the same rule files evaluate at the same millisecond. The other replica's sample waited 20 s for the leader's, and was then stored. With different times
the leader's late part completes its scrape. With the same time the place is taken.

**Fix.** Each time has one owner: the leader of its term, or the replica whose scrape was taken. Another's sample of that time waits for the owner's, until 75 s after the owner last got
any further with it. That holds for staleness markers and new histograms too. The model found those mixed with no fault.

It also found that a label which changes counted twice, when the other replica's rule gave the new series an evaluation sooner. The old series cannot be ended at that time, so the new one is, a millisecond later.

**Tried.**

- Timing the wait from the owner's last request. Each retry renewed it, and two replicas waited for each other for good.
- Dropping the early series once the leader's next evaluation had it. That waits for a later time than its own, so replicas that lead different groups held each other up, and the lead passed with no fault.
- Holding every new series of a rule until the leader's evaluation was complete. An alert that one server raised first then held that server's queue, and with it the groups that it leads.
  The independent check of this fix showed that with 100 targets and three alerts: `up` was up to 73 s old, for 18 s without the hold. Now only histograms wait, and the cut is decided later.
- Ending the early series after 10 s of silence from the leader. That check showed a queue later than that, and an alert of both servers was then hidden for good. Now only the leader's own later beginning counts: `TestAnAlertOfBothReplicasIsNotHidden`.

**Tests.** The stories "rules" and "a request of the rules hangs" of `TestATargetLooksAsOnOneOfTheServers`, in `internal/role/agent/replicas`. The real servers then had 0 of 1,136 wrong.

**Cost.** If a leader dies within an evaluation, that evaluation is completed 75 s later, and has values of both. The other's later ones [do not wait for that](bug-replicas-wait-for-each-other.md), unless a histogram had just begun. A changing label counts twice until the leader's next evaluation has come, and for good in the very millisecond of the evaluation, or if the leader never has the new value.
A new histogram whose queue at the leader is over 10 s late can have values of both in its first evaluation.
