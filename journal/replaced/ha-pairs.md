**Replaced.** This entry is about a mechanism that is gone. Its subject: markers, claims, leases, etcd, Cortex and the embedded store.

# An HA pair is deduplicated series by series, at one agent

The choice for each series was wrong, and [was replaced](bug-pair-mixes-replicas.md). Choosing at write time, and the lease, [have since gone too](../decisions/ha-pairs-merged-when-read.md).

**Problem.** Two Prometheus servers that differ in a replica label doubled every sum, and `group_left` joins failed on duplicate
matches. Removing the label alone is worse: the two runs interleave, and any skew between the servers' clocks reads as a counter reset.

## Which sample to keep

Only the last was built. The others were rejected by argument.

| Option | Why not |
|---|---|
| Elect one replica for a whole sender, and fail over after a timeout | The timeout is a gap in every series. Prometheus also shards its queue by series, so a dead replica's series end at different times. |
| Keep the label, and deduplicate in queries | Doubles the store and every summary, and each tier would have to agree on the choice. |
| Keep one sample in each fixed slot of time | Needs the interval as a setting, and the samples of two slots can be a millisecond apart and from different replicas. |
| Drop a sample if its own series has another replica's within an interval | Chosen. It needs no timer: the other replica's second sample after a death is the first to pass. |

The bound is inclusive while the agent remembers whose the neighbour is. With a strict bound, replicas that scrape at the same moments would swap
on every race.

**Memory, and the store behind it.** A series needs its newest sample, the chosen replica, the start of that replica's run, and each replica's cadence: 181 bytes
with the map, measured on a million series. That decides every write of a steady pair, which reads the store once. Anything else reads the raw store. The agent's own
copy would be cheaper, but an agent is not told when another takes over and writes its sources, so after getting a group back it would trust a copy with holes.

A sample found in the store may be left from a write that an agent never finished, with no marker. Dropping another for its sake would acknowledge something that summaries
never hear of. So that path sends the stored sample again in place of the dropped one.

**Writes of one series take turns.** Otherwise a sample is dropped for one that is still on its way, and then fails. One lock for a pair would have made its queues take turns too.

## What the random test found

`TestRandomPairsKeepThePromises` runs two or three replicas with outages and skewed clocks. One request in 20 meets a restart, and one in 10 fails. Seeds of 20,000 that failed:

| Version | Lost a sample | False reset | Other |
|---|---|---|---|
| The interval is the lower quartile of the stored gaps | 16 | 31 | 87, nearly all from a check that took real outages for gaps |
| A sample that closes a gap is dropped if it would show a reset | 16 | 1 | 1 |
| After a restart, trust only a gap that is seen twice | 4 | 2 | 4 |
| Only one that is seen three times, the replica's own counting double | 4 | 8 | 0, but a plain restart after three samples kept both replicas |

The first guess was that one gap shows the interval. It may be an outage, or the step from one replica to the other, and then a replica's own last sample passes for another's.
Tracing the six seeds that broke a promise found three causes. Each row adds to the one before.

| Change | Lost a sample | False reset | Crowded |
|---|---|---|---|
| Remember the widest gap of the chosen replica's run, and not the verdict that it was short enough. The first gap after a restart can be an outage, and it had passed for the interval. | 1 | 2 | 4 |
| Tried and dropped: distrust a recurring gap whenever a shorter one is stored | 0 | 2 | 28 |
| **The step from the last stored sample to the first sent one counts as a gap. With no interval known, a counter that goes back within 15 s is dropped, even to close a gap.** | 0 | 0 | 5 |

Crowding breaks no promise: over five samples of two replicas lie within an interval of each other, and none goes back. The last rule is a guess where the
samples cannot decide, and it drops the first sample after a true reset if the agent restarts just then and the series has no regular past. Only the replica's name
beside each sample in the raw store would end that. The test's series was named `c` for the earlier rows, and is `c_total` for the last. It runs the first 500 seeds and those six.

Two real Prometheus servers at a 1 s interval, each killed in turn, left a widest gap of 1,935 ms in 600 series (one run).

## Which agent

A claim cannot pin a pair, because a dead agent's claim lasts 51 hours. A lease of its own lasts 2 minutes.

**Groups are small.** A request does not say which labels are external. One group for each `cluster` would make all pairs without that label one group, and all but one would get 503
for ever. A group for each source and job seldom joins two pairs. Its price is that replicas which start at different agents each win some groups, and both then wait. The leader
sees that circle, and tells the member with the greater name to give up its groups.

**Markers renew the lease too.** With renewals alone, a controller outage of 90 s would stop every pair, where other writes go on. The controller ends a lease only if the holder has
neither renewed nor stored a marker. The first is timed by the leader's monotonic clock, and the second by positions, so two agents can both hold a group only if the holder is cut off from the controller and its clock is
over 30 s behind. A batch in doubt on a dead agent is also still stored when it returns. Either puts samples of two replicas side by side in one series. Neither doubles a sum.
