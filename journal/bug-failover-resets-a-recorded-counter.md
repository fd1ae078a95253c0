# A pair's failover put a false reset in a recorded counter

**Found by** the independent check of clients and connectors, with real Prometheus servers on one clock.

**How it showed.** A rule recorded a counter every 5 s from scrapes 15 s apart, and the leader was killed. Up to 9 of 30 series fell once, and `increase` gave 42,805,563 for 17,673.

**Cause.** The new leader's evaluation rested on an older scrape. The guard against false resets looked only a third of the rule's interval around the other replica's sample.

**Fix.** For a recorded counter it looks as far as the longest scrape interval that the agent has seen, and at most a minute, provided that the sender's own values have not fallen.

**Test.** `TestAFailoverPutsNoResetInARecordedCounter` in `internal/role/agent/replicas`. The finder's script passed twice.

**With no fault.** The independent check of these fixes saw recorded counters fall 15 s after a pair's start, in 3 of 8 runs. The [leads gathered](bug-replicas-wait-for-each-other.md), as they no longer do, before the slower targets had shown their interval.
In a series' first three minutes the guard now looks the whole minute: `TestAFailoverPutsNoResetInAYoungRecordedCounter`. That stays, since a leader can die as early.

**What remains.** A counter is known by its name, so one with another name can fall wherever the lead passes (`TestAFailoverPutsNoResetInARecordedCounterOfAnyName`). A sender that forwards no `up` shows no scrape interval, and one whose sum lacks some of the other's inputs falls all the same.

**Cost.** The series can have a gap of a scrape interval at a failover, and each replica's series takes 16 bytes more.
