**Replaced.** This entry is about a mechanism that is gone. Its subject: cortex as the store.

# Cortex's gateways skipped samples where blocks overlap

**Found by** the independent check of Cortex.

**How it showed.** After a ring's machines were replaced by empty ones, half of the answers had 40 of 60 samples, with no warning.

**Cause.** When one gateway serves blocks that overlap, the querier skips what overlaps in place of merging it. Ingesters keep 60 hours and merge properly, which hides that until two of them are new.
Filling a new replica with the last hours is not enough. A later block of two late samples hides all the stored ones between them, however old, until it is merged and then ignored: 7 hours by default.

**Fix.** Gateways no longer read what the compactor has yet to merge.

- `consistency_delay` leaves an ingester's block out for 2.5 hours. The compactor runs every 15 minutes, and its sources are ignored 45 minutes later. Its own blocks are exempt from the delay,
  but only without the bucket index, which does not record who made a block. Two of the compactor's blocks that overlap do no harm: the newer has all of the older.
- An emptied replica gets 6 hours from the agents in place of 4, which covers the head and that delay even if no compactor runs.
- The querier does not insist on blocks younger than the delay. So a gateway that is still loading would leave them out in silence, and Terrace asks `/ready` before any read that may need blocks.
- A second replica that is emptied within those 6 hours [opens a loss](replica-lacked-writes-unseen.md), so direct writes that no agent can send again are warned of.

| Not chosen | Why |
|---|---|
| Only a quicker compactor | Each late write would still hide old samples for an hour. |
| The launcher copies 60 hours of blocks from the bucket | It needs a client for each kind of object store. |
| Agents send 51 hours again | All three replicas would take two days of late samples. |

**Test.** `TestCortexHidesNoStoredSampleBehindABlockOfLateOnes`, on real Cortex. Without the delay it got 131 of 402 samples. Also `TestAReplicaThatIsLoadingItsBlocksGetsNoOldRead`.

**Cost.** Half as much again to send to an emptied replica. Each replica lists the bucket twice every 5 minutes. One more small request for each read that reaches back over 2 hours.

## If the compactor stalls

After 90 minutes without a merge, overlapping blocks are read again. That shows only in samples that the ingesters lack, as after two were replaced. This is from reading.

The leader now reads when each replica's compactor last got through its work. If one has not for an hour, and two replicas were emptied within 60 hours, it opens a loss of 46 hours.
Agents send all that again, and the ingesters then cover for the gateways. `TestTwoEmptiedReplicasGetEverythingIfTheCompactorStalls` shows the rule, and a test on real Cortex reads the metric. No ring was left to stall for an hour.

A gateway that never loads an ingester's block, with a querier that insists on it, would refuse such reads by itself. But one setting, `consistency_delay`, governs both.

A stale bucket index cannot hide a block, since the shipped file uses none.

**Cost.** Raw reads are refused while that ring is sent two days again.

Agents have no older samples, so the leader also records a lasting loss of those. It does the same after 4 hours of stall in any ring: an ingester drops a sample 60 hours after its time,
which for the oldest that agents send is 5 hours after its arrival. The warning outlasts the stall, since panes and refills may have been made from short reads. A restart of the compactor does not reset the count.
`TestAnswersWarnOfOldSamplesIfTheCompactorStallsForHours` shows the rule.

**Cost.** After such a stall, answers that reach into the days before it warn until the store's retention, and the plan is rebuilt, again every 12 hours while it lasts.

## If it keeps restarting

Found by reading, and then shown on the rules. Cortex forgets its last success at each start, so a compactor that died more often than hourly was never seen to stall. A look that found it silent also ended a stall that was known.

The leader now adds up the time over a replica's starts, and keeps it in the catalog. An absence of over 15 minutes begins the count afresh: another replica has had the work, and counting it would warn after every long repair.
`TestACompactorThatKeepsRestartingIsSeenToStall` failed before. No real ring was left to restart for hours.

**Left.** A compactor that is away for over 15 minutes between such runs, while no other fails. One that is behind a balancer, or runs apart from the replicas. Only the replica that owns the tenant fails, and a balancer may never lead to it.
`TestCortexHidesNoStoredSampleWhileItsCompactorStallsUnseen` is marked as expected to fail.
A gateway that fails to load a new block leaves it out for up to 2.75 hours with no error, which also shows only in samples that the ingesters lack.
