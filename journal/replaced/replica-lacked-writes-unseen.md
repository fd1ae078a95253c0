**Replaced.** This entry is about a mechanism that is gone. Its subject: cortex as the store.

# A replica of Cortex lacked writes, and nothing knew

**Found by** a review of the fixes for lost writes, the history checker, and the independent checks of Cortex and of the clients.

| How it showed | Cause | Fix |
|---|---|---|
| By reading: a write reached two replicas, and one of those lost its disk or power. Reads went on, and half lacked it. | The third had never been silent. It was cut off from one distributor, or overloaded, or its disk was full. | Each distributor counts its failed writes by replica, and shows which it passes over. The leader reads both every 10 s. Such a replica is behind: it covers for no other, and is filled after 20 s without a failure. |
| By reading: what was sent again never reached a restarted replica. | It was ready before the others had connected to it. | The same. |
| Two machines were replaced at new addresses. 47 of 100 answers had 2,970 of 3,270 samples. | An address that was not known was only noted. | A machine that is younger than the watch over its ring is filled as an empty one is. So is a ring that has shrunk. |
| By reading: a second disk was emptied while the first was being filled, and counted as covered. | That was checked only if the replica was ready at the first look. | It is checked whenever one turns out empty. Two within 6 hours open a loss. |
| One replica thawed as another came back empty. Two raw answers lacked samples. | Readers trust a look for 3 s, and a restart shows only to those connected to that machine. The others' queriers ask it at once. | `terrace cortex` announces the start for 6 s at the replica's port, and whether it is empty. A mere pause would not do, since the leader sees only silence meanwhile. |
| By reading: an agent was away while one replica was filled, and later another lost its disk. | A covered loss was dropped after 5 minutes, whoever had not answered. | The ring remembers it for 6 hours, and the emptied disk then opens a loss. |
| By reading: a replica came back on a snapshot of its disk, and got only 2 minutes. | It has blocks, so it passed for one that had only restarted. | The announcement has the time of its log's newest sample, and it gets all since then. |
| A bit flipped in an older part of one replica's log, and the start dropped that record. The replica got only 2 minutes. Suspected by the independent check of the core. | Only the log's end was dated, and by its newest sample, which a sender's clock can put 10 minutes ahead. | The log counts as whole up to its last pulse before any damage (`TestALogIsWholeUpToItsLastPulseBeforeAnyDamage`). The 6 s now follow the mending. |

A miss can be learnt after another replica's restart was called covered. The times of the miss then open a loss.

Refusing reads at each restart would need no counters, but one replica's restart must not fail queries. Comparing each distributor's counts of writes to the three replicas cannot tell a miss from a write in flight.

**Tests.** `tally_test.go` and `emptied_test.go` in `internal/role/controller/rules`. `TestTheLeaderLearnsOfAStartBeforeCortexRuns`. `TestCortexReportsItsRetentionAndTheWritesThatAReplicaMissed` checks the counters on real Cortex.

**Cost.** Each start takes 6 s at least. Two requests to each replica every 10 s. A replica is filled 20 to 30 s later than before. Each spell of overload in which an ingester refuses pushes is followed by a resend.

## A miss that is learnt too late

A push that hangs is counted only after 20 s, and read up to 10 s later. The counts of the replica that dies are lost with it. And behind a balancer no replica can be asked.
So one replica was set to take no writes for a moment, and another at once lost its disk. Raw answers had 168 of 336 samples, with no warning, both with listed machines and behind a balancer.

- **A replica that may have lost writes stays out for 65 s.** Reads are whole while it is out, since they ask both others. The leader hears of the start at once, and what agents then send again must reach both.
  It does not wait if the ring cannot serve without it, so neither a first start nor a power cut of the whole ring takes longer.
- **It also names the span as its zone,** which gossip carries and any replica shows. Behind a balancer the leader reads that in each look, and opens a loss.

| Not chosen | Why |
|---|---|
| Refuse reads after each such start | Each restart of a machine would fail queries for a minute. |
| Behind a balancer, open a loss when a replica has been gone for a minute | It leaves no gap, but every long outage of one replica would cost 6 hours of resending, with reads refused. |
| Let the replica take writes and no reads until it is filled | Cortex has no such state. |

**Tests.** `TestAReplicaLosesItsDiskJustAfterAnotherMissedAWrite` in `test/faults`. Without the fix it failed behind the balancer, and in one of two runs with listed machines.
`TestAReplicaBehindABalancerTellsOfItsLoss` and `TestAReplicaThatMayHaveLostWritesWaitsWhileTheOthersServe` are quick.

**Cost.** A replica whose machine has restarted joins a minute later. Behind a balancer that also refuses reads until agents have sent again, and the leader makes one more request a second.

## The zone came too late

Cortex gossips its zone with its first heartbeat, and the others read from it at once. A test that asked only after the replica was ready had passed. Once it asked all through the start, a raw answer behind the balancer had 168 of 336 samples.

`terrace cortex` now runs Cortex first as a herald: an ingester with the replica's name and zone, on ports that nobody knows (`platform/cortex/herald.go`). It gossips for 4 s and is killed, and the 6 s of announcement follow.

| Not chosen | Why |
|---|---|
| `join_after`, or an observe period | Cortex reads from pending and joining replicas too, and a killed one is still active. |
| Readers wait for a later look while a replica is out | Each raw read would take seconds longer for as long as any outage lasts. |

**Test.** `TestAReplicaLosesItsDiskJustAfterAnotherMissedAWrite` no longer waits after the start.

**Cost.** Such a start takes 4 s longer if a second replica is down. Behind a balancer, agents may have sent again before the replica is back, so those hours can stay on the other two alone.

**Left.** With listed machines, a miss that only the dead replica had counted, if that write's agent has not sent it again within the 65 s (`TestAnAgentThatIsAwayAsAReplicaLosesItsDiskIsWarnedOf`, on the rules alone).
A large fleet always has a silent agent, so warning of that would follow every restart of a machine.
