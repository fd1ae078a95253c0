# Shards stay where they are under a rollout's load

## The problem

[One rollout on an overloaded machine](history-in-swaths.md#under-overload-it-is-much-worse) took 430 s for 175, while shards moved about 1,000 times.
[The fleet's rollout](../measurements/fleet-run-of-a-day.md) moved over a hundred. The causes below were found by reading.

An engine asked a second aggregator once a shard's round had taken 3 s, or half as long again as that shard's last round. Whichever answered first had the shard.
But a round may wait 2.75 s for one slow agent, after two calls to the store. And under a rollout other shards are the slow ones in each round, so a shard's last round says little of its next.

| What is under way | What a move costs it |
|---|---|
| Live panes | The region's merge begins again. While they are late, no swath begins. |
| A repair, or a swath that comes straight from its shards | A rival does the same work again. |
| A swath that mergers have | Nothing for a minute. The old aggregator then dropped the shard as idle, and with it the stamp by which the merger would fetch the reply. |
| A swath that begins after a trial has moved the shard back, and before the next round | It has no stamp for that shard. So it has no root, and that region's merge is neither cached nor paced. |
| Any swath, while two engines have the shard in different places | Both aggregators call every agent, and the two holders share no merge. |

## Options

| Option | Outcome |
|---|---|
| A longer fixed wait | Not built. Every partial cut would pay it. |
| Ask the slow aggregator whether it is sound | Not built. The answer needs the store, so under load it is as slow as the round. |
| Go by the median of the other shards | Not built. The slow shards are a tail, and the median stays low. |
| **Wait twice as long as the slowest round that any shard has completed last, up to 10 s** | **Chosen.** A completed round shows that a sound aggregator can be that slow now. One that is caught in a fault never completes, so it raises nothing. |

An engine's round ends with its slowest shard, so a move at 3 s gained little while another shard took nearly as long. A dead aggregator still costs 3 s, since pings find it.
The price is that a partial cut during a rollout may cost one round 10 s, for 3.

Older panes now also go on using a substitute's stamp until the next round. It is sound, and has the shard's files.
`terrace_pull_shard_moves_total` counts moves by their cause, and `terrace_pull_rootless_total` the merges that did without a root.

## Merges were dropped after a minute

An aggregator forgot a region's merges a minute after the last request for them had *begun*. A root's swath can take longer, and on a large fleet few others ask the same root meanwhile.
Its reply was then withheld, and gone when the engine came for it. So all regions merged it again, and once more for the second holder.
A region's merges are now kept for 12 minutes, within the same pool. A shard is not idle while it works on history.
