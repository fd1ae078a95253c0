# The replicas of an HA pair waited for each other, with no fault

**Found by** the independent check of the fixes to HA pairs, with exporters that stamp their samples. 3e0808c does not have it.

**How it showed.** Two real Prometheus servers with four queues scraped 20 targets with churn, and three that stamp their samples, as cAdvisor does. The newest stored `up` got 87 to 100 s old, and requests timed out.
A trace of the holds showed more. Rules that keep `job` and `instance` did the same, and the waits ended in timeouts that passed the lead 84 times in four minutes, tore scrapes and mixed evaluations.

**Cause.** Each replica led about half of the groups, and a held request holds up its queue. That is harmless while each sample waits for an earlier one, as scraped ones do.
But a rule's sample waits for one of the same time, and a stamped one for a later scrape, so the waits formed cycles. A stamped sample also waited 75 s for its twin, which has the same value and may never come.

**Fix.**

- The replica that leads more groups takes the lead where a rule's or a stamped sample of its own would wait (`senior.go`). The leads of those groups gather at one replica, and only the other waits there.
- A stamped sample waits for no twin, and that the leader lacks it is no reason to take the lead. A scraped series no longer waits because its target also has rules or stamps.

A model of two servers with 12 targets measured the longest that the next `up` was overdue, after the first eight intervals, in 30 seeds:

| Version | Stamps | Rules | Both |
|---|---|---|---|
| Before | 141 s | 85 s | 177 s |
| The leads gather | 97 s | 4 s | 70 s |
| And stamped samples wait for no twin | 60 s | 4 s | 18 s |
| As built | 21 s | 4 s | 5 s |

**Tried.**

- Taking the lead for any sample that would wait. Pairs that only scrape then had more scrapes side by side, after a restart or a takeover too, and were no fresher.
- Taking it only where nothing of the leader's last interval had come. That is seldom so in a group with both scrapes and rules, and they stayed up to 91 s late.

**Rejected.** Storing a stamped sample at once. A rule whose name has no colon looks the same, and its values would be mixed.

**The fix caused three bugs,** which its independent check showed with real servers.

| How it showed | Mend | Test |
|---|---|---|
| A replica that had just restarted took the lead of the rules, with values from its old scrapes, and a recorded counter fell. | For 5 minutes after a break a replica ranks below one that has had none. | `TestAReplicaThatHasHadABreakLeavesTheRulesToTheOther` |
| A stamp 90 s ahead began a term in the future. Until then 6 of 32 hosts counted both replicas. | Such a stamp takes no lead. | `TestAStampThatLiesAheadPassesNoLead` |
| A rule with no colon in its name passed for a stamped series, and 7 of 1,557 histograms were mixed. | Twins that differ in value show that a target has such rules. | `TestANewHistogramOfARuleIsOneReplicasBesideScrapes` |

That last test also has a rule that is four times slower than its target's scrapes. A new bucket then took the scrapes' interval, and did not wait for the leader's. It now takes that of the other buckets of its name.

**Tests.** `TestAPairWithNoFaultKeepsUp` in `internal/role/agent/replicas` failed all of its 36 cases before. With real servers, stamps and rules, at 10 s, `up` was at most 19 s old in three runs, and 99 s in one before.

**Cost.** Where the lead passes, one scrape of each replica may lie close together: in the model, once for about one target in three. With stamps and no rules, the other replica can still be 20 s late with the groups that it leads. In one seed of 48 that passed the lead of such a group, with three scrapes close together.
