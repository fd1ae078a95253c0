**Replaced.** This entry is about a mechanism that is gone. Its subject: choosing an HA pair's replica at each write.

# The replicas of an HA pair waited for each other, with no fault

**Found by** the independent check of the fixes to HA pairs, with exporters that stamp their samples. 3e0808c does not have it.

**How it showed.** Two real Prometheus servers with four queues scraped 20 targets with churn, and three that stamp their samples, as cAdvisor does. The newest stored `up` got 87 to 100 s old, and requests timed out.
A trace of the holds showed more. Rules that keep `job` and `instance` did the same, and the waits ended in timeouts that passed the lead 84 times in four minutes, tore scrapes and mixed evaluations.

**Cause.** Each replica led about half of the groups, and a held request holds up its queue. That is harmless while each sample waits for an earlier one, as scraped ones do.
But a rule's sample waits for one of the same time, and a stamped one for a later scrape, so the waits formed cycles. A stamped sample also waited 75 s for its twin, which has the same value and may never come.

**Fix.**

- A request is answered once the leader's sample before each that waits is within an interval, which is all that a 2xx promises. The agent then retries it in the sender's stead (`release.go`), so it waits and is judged as before, but holds up no queue.
- A stamped sample waits for no twin, and that the leader lacks it is no reason to take the lead. If nothing stands for it, it is stored at once, since both replicas have the same value.
- A rule with no colon in its name looks like a stamped series. Twins that differ in value tell it apart, for that metric of that target.

A model of two servers with 12 targets ran 24 seeds of each mix. The table has the longest that the next `up` was overdue after the first eight intervals, and how often a lead passed.

| Version | Stamps | Rules | Both |
|---|---|---|---|
| Stamped samples wait for no twin | 21 s, 29 | 121 s, 49 | 100 s, 117 |
| And requests are answered while both replicas are held | 21 s, 19 | 7 s, 1 | 21 s, 12 |
| And a stamped sample that nothing stands for is stored | 16 s, 1 | 8 s, 0 | 17 s, 0 |
| And requests are answered whoever is held | 8 s, 0 | 7 s, 0 | 11 s, 0 |

In the first row 9 samples lacked their partner of the same scrape or evaluation, and in the others none. So the stall could not simply be left in.

The first version of this fix knew a stamped series, and whose a rule's last sample is, only from memory. After a kill of the agent `up` was then up to 57 s overdue, and the lead passed 82 times in 15 seeds.
Now the first read of a target shows which metrics are stamped, and a sample that was read can stand for one that waits, once it has been written again. That gave 10 s and no pass in 30 seeds.

**Tried, and taken out: gathering the leads.** The replica that led more groups took the lead where a rule's or a stamped sample of its own would wait. That ended the stalls, but moved leads away from healthy leaders.
A replica that had just restarted took the rules with old values, a stamp 90 s ahead began a term in the future, and young recorded counters fell. Guards against those left [four more ways](bug-lead-passes-to-a-worse-replica.md).
`TestAReplicaThatHasHadABreakLeavesTheRulesToTheOther` and `TestAStampThatLiesAheadPassesNoLead` remain from them.

**Also found on the way.** A rule with no colon passed for a stamped series, and 7 of 1,557 histograms were mixed. And a new bucket of a rule four times slower than its target's scrapes took their interval, and did not wait for the leader's.
It now takes that of the other buckets of its name. `TestANewHistogramOfARuleIsOneReplicasBesideScrapes` has both.

**Rejected.** Storing every stamped sample at once. A rule with no colon would be mixed in the first evaluation at which the replicas differ.

**Tests.** `TestAPairWithNoFaultKeepsUp` in `internal/role/agent/replicas` failed all of its 36 cases at first. `release_test.go` has the parts.
With real servers, stamps and rules, at 10 s, `up` was at most 20 s old in one run, and 99 s in one before.

**What remains.** A rule's series that the other replica began has no sample of the leader's to stand for its second, so that request is held. With stamps and rules together, one seed of 72 had `up` 10.9 s overdue, for the test's limit of 10 s.
`TestABusyPairKeepsUpInItsRareSeeds` is marked as expected to fail. So is `TestAYoungRecordedHistogramOutwaitsALateQueue`, for an [older limit](bug-rules-of-a-pair-mix-buckets.md) that one seed met on the way.

**Cost.** A sample that waits without its request is only in memory, outside `--memory`. If the agent and the leader both die within those seconds, the series has a gap of two intervals.
If the agent alone is killed, and the rest of that evaluation then has to be stored, it has values of both replicas. One of five real runs with two kills each had four such histograms. The model had 2 such samples in 30 seeds, and 1 with the gathering.

## What its independent check found

With real servers, at 9294732.

| How it showed | Cause | State |
|---|---|---|
| Rules with no colon had both replicas' values when an idle target got traffic: 11 and 14 histograms. | They passed for stamped series, and were stored at once. | Mended: a gap of whole seconds may be a rule's, and waits. `TestAPlainRuleOfAnIdleTargetWaitsForTheLeader`. An exporter that stamps whole seconds can again hold a queue for 20 s. |
| Each host's rule began a histogram every 11 s, and the store fell 120 s behind, with no fault. | Nothing stands for a new bucket, so its request is held, and the waits form cycles. The gathering had hidden that. | **Open.** `TestAPairKeepsUpWhileRecordedHistogramsBegin` |
| The leader died, and the agent was stopped 0.7 s after the other's next evaluation. 200 of its 320 samples were never stored. | They had been answered, and were only in memory. The leader's evaluation before stands for them, but that was 20 s back, and the scrapes were 10 s apart. | **Open.** `TestAnEvaluationThatWasAnsweredOutlastsARestart` |

No mend of the last two was tried. A shorter wait for new buckets would mix their first evaluation, and answering only within a scrape interval would bring the stall back for slow rules.
A log of the samples that wait would let every request be answered, and end both.
