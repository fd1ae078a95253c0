# A repair waited out a cut between aggregators (30.22)

**Found by** a model that tested [merges that fail by the shard](../../decisions/fail-by-the-shard.md). Release 0.5.0 does not have it.
One aggregator was cut off from the others, and a host sent 20 late hours. Each repair took 70 to 75 s, and the day's graph left summaries for 20 s. On 0.5.0 it took 10 to 16 s.

**Cause.** A long repair asked a silent shard again for 30 s, as a rollout does. It did so at each merger that it tried. Queries wait for a repair, and the engine had another way.

**Fix.** Only a rollout's merges ask again. A first try gave repairs 3 s in place of 30. They still took 19, 41 and 56 s.

**Test.** `TestARepairGoesAroundACutSoonerThanARollout` failed before the fix. The finder's script now takes 11, 15 and 10 s, and no poll is refused.

**Cost.** The rebuild after a restore, and a small plan's edit, have a repair's priority. One missed ping fails their slice, as on 0.5.0.
