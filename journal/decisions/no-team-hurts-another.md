# No team hurts another

## The problem

One pod with a `user_id` label filled a small store, and another team's new pod was refused. Status showed nothing. Limits for a source and a metric existed, but were fixed at 1 million and 500,000,
so a small node filled first, and so did a large one when a hundred pods ran the same bad release. A flood could also pass them by being an hour old, or by being listed twice.
A flood of sources shut new hosts out for 35 days.

## Series

| Option | Outcome |
|---|---|
| Lower fixed defaults | Not built. Any that saves a small node refuses a gateway of 250,000 customers on a large one, and none stops many pods. |
| Half of the node for one source | Not built. It halves a store with one sender, and fails if the node was half full. |
| A multiple of the room that is left, as switches share their buffers | Chosen. It needs no setting, and each further flood still leaves something. |

A metric gets 4 times the room and a source 8, so a bad metric stops before its host does: teams share hosts. The cost is that a store of one metric holds 80% of its limit, and one of one source 89%.
A large innocent metric is refused a little before the node is full, and is then named too.

Quotas need a count across logs. Asking at each write would make one log wait for another, and an equal part for each log refuses a team whose series are on one host. So raw nodes poll every log each 5 s, and only while there are quotas.
The limits are in each log's checkpoint, as retention is. A file on each node was not built: nodes could disagree, and a takeover would change the rules.

A quota at first refused `ALERTS_FOR_STATE` too, since alerts carry their team's label. A firing alert then went back to pending when its group moved, just as the team had a blow-up.

A series' team fits in the 48 bytes that the judge had, once its weight became one byte.
A first version counted nothing in the first write after a takeover, since a judge told the tally only when it was unlocked.

## Old samples

Counting every series in memory refused the history of 500,000 short-lived pods. Counting only active ones bounded no backlog. Now each hour of sample time has the limits.
A plain counter fails: a cut forgets old series, and a backlog sends each again and again. So the judge keeps one key in `limit/256`, which costs a normal host about one key for each hour.
Memory is a separate matter. While a cut is due, writes of old samples wait from 75%, and new series only from 85%.

## Sources

Dropping a silent source would leave its samples in no roster, so summaries would lack them. Limiting each agent does not help hosts behind the same gateway.
So room is let out over time, by the square root of the retention that has passed, and agents with few sources have a reserve. Nothing is stored: the time follows from the sources' first records.
The cost is that one gateway gets 70% of the former room at once. While a flood lasts, it competes for what is let out with the new hosts of its own agent.

## Finding the cause

Series by metric and team are tallied as they become active. Labels come from the count that each source's dictionary keeps for each pair, with a sketch of values, since logs share them.
`BenchmarkCardinality -hosts 2500`, on a shared Xeon, three calls each:

| | One log's report | Its size | Summing 16 |
|---|---|---|---|
| 3.75 million series | 47 ms | 47 kB | 14 ms |
| With a flood of 500,000 values | 294 ms | 55 kB | 16 ms |

Logs answer side by side. That was not timed on a running fleet.
