# A rollout waits out a cut between aggregators (30.25, open)

**Found by** a model that tested the mend of [30.22](a-repair-waited-out-a-cut.md). With one of four aggregators cut off from the others, a rollout of 5 s takes 69 to 73 s. On 0.5.0 it takes 13 to 27.
A larger one was 68% done after 160 s, where 0.5.0 ended in about 90. No answer was wrong, and the old generation serves meanwhile.

**Cause, by reading.** [A merger asks a silent shard again](../../decisions/fail-by-the-shard.md) for 30 s. Each merger finds the cut for itself, and forgets it after 30 quiet seconds.

**No fix was tried.** The engine could tell a cut from a missed ping, since its own calls reach that shard. It could also pass over a merger that has just failed so.
The asking was kept, since missed pings failed 15 to 41 merges for each engine on the whole fleet, with no fault.

**Test.** `rollout-under-a-cut.py`.
