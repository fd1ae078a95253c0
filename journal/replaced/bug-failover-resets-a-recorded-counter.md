**Replaced.** This entry is about a mechanism that is gone. Its subject: choosing an HA pair's replica at each write.

# A pair's failover put a false reset in a recorded counter

**Found by** the independent check of clients and connectors, with real Prometheus servers on one clock.

**How it showed.** A rule recorded a counter every 5 s from scrapes 15 s apart, and the leader was killed. Up to 9 of 30 series fell once, and `increase` gave 42,805,563 for 17,673.

**Cause.** The new leader's evaluation rested on an older scrape. The guard against false resets looked only a third of the rule's interval around the other replica's sample.

**Fix.** For a recorded counter it looks as far as the longest scrape interval that the agent has seen, and at most a minute, provided that the sender's own values have not fallen.

**Test.** `TestAFailoverPutsNoResetInARecordedCounter` in `internal/role/agent/replicas`. The finder's script passed twice.

**With no fault.** The independent check of these fixes saw recorded counters fall 15 s after a pair's start, in 3 of 8 runs. The [leads gathered](bug-replicas-wait-for-each-other.md), as they no longer do, before the slower targets had shown their interval.
In a series' first three minutes the guard now looks the whole minute: `TestAFailoverPutsNoResetInAYoungRecordedCounter`. That stays, since a leader can die as early.

**Under any name.** A counter was known by its name alone, so `job:requests:sum` fell all the same. A recorded series now counts as one too if the sender's values have risen and never fallen. The first test has both names.

**Rejected.** Taking every series that has not fallen for a counter. A constant that differs between the replicas, such as `ALERTS_FOR_STATE`, would have a gap of up to a minute at a failover.

**What remains.** A counter with another name can fall if the agent has not yet seen the new leader's value rise, or has seen it fall (`TestAFailoverPutsNoResetInAYoungRecordedCounterOfAnyName`). A sender that forwards no `up` shows no scrape interval.
One whose sum lacks some of the other's inputs falls all the same, and goes on leading (`TestALeaderThatReachesMoreGetsTheRulesBack`). Both tests are marked as expected to fail.
Nothing in a rule's output says whose inputs are fuller, and [moving the lead on a guess](bug-lead-passes-to-a-worse-replica.md) did more harm.

**Cost.** The series can have a gap of a scrape interval at a failover, and each replica's series takes 16 bytes more.
