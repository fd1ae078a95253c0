**Replaced.** This entry is about a mechanism that is gone. Its subject: choosing an HA pair's replica at each write.

# An HA pair that scraped a group at two intervals was stored twice, and kept short label values

**Found by** the independent check of clients and connectors, with real Prometheus servers and no fault.

**How it showed.** Two paths of one instance were scraped at 2 s and at 10 s, as the kubelet's are, and the slow one had series that come and go. Every scrape of it was stored from both replicas, so `sum_over_time` doubled.
With two instances of one `host`, a label value that one replica alone saw counted beside its successor for good.

**Cause.** What the agent knew of scrapes was kept by `instance`, and a young series took its interval from the group, which is that of whichever series came last.
With 2 s for 10 s, the leader's sample did not stand for the other's, and a scrape seemed too far from a short value to end it.

**Fix.** Each `up` of an instance has a target of its own (`siblings.go`), and all that concerns a target goes by that target's interval. A series' stored samples count before either.

**Rejected.** Giving a series to the `up` whose labels it has all of. With `honor_labels`, as for the kubelet, a series replaces some of them. Only the labels in which the `up` series differ are compared.

**Tests.** `TestTargetsOfAnInstanceHaveTheirOwnIntervals` and `TestAShortStateEndsBesideAFasterTarget` in `internal/role/agent/replicas`. Both of the finder's scripts passed twice.

A restart [brought it back for a scrape or two](bug-restart-tears-a-siblings-scrape.md).

**What remains.** After a target's label changes, series that have that label as their own belong to no sibling for five minutes. Two real runs then had a few of their scrapes from both replicas, and none torn.

**Cost.** One more read of the store for each such target and replica, in each process.
