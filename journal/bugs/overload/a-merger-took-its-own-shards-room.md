# A merger took the room of a shard that it waited for (30.23)

**Found by** a model that tested [merges that fail by the shard](../../decisions/fail-by-the-shard.md). Release 0.5.0 does not have it.
With 32 to 64 MiB of an aggregator's memory, a rollout of native histograms took 94 to 167 s. On 0.5.0 it took 30 to 51.

**Cause.** Only long runs of panes were merged in the slices' own share of the room. A pull that had been shortened to under 30 minutes used the share of the shards.
The merger then held its sum while its own shard found no room, and asked that shard again for 30 s.

**Fix.** Every merge of a rollout uses the slices' share.

Two wrong guesses came first. Each is a real way to ask in vain, which a test shows, so both mends were kept.

| Change | The finder's script at 32 MiB |
|---|---|
| Wants that would not fit together in an empty room fail as too large, and are not asked again. | 6, 45 and 161 s |
| And a swath that finds no room is evaluated again with no other beside it. | 8 s. Two more runs were still in waits of 30 s after 80 s. |
| And the fix | 9, 9, 10 and 13 s |

The first run's 6 s was luck, and was nearly taken for the fix.

**Tests.** `TestAShortMergeOfARolloutTakesNoRoomFromShards`, `TestWantsThatFitOnlyApartAreTooLarge` and `TestSwathsThatFitOnlyOneAtATimeTakeTurns` each failed without their change.

**Cost.** While a swath has the room to itself, the aggregator's other swaths wait, whatever their plan.
