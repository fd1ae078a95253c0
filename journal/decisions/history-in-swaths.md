# A new plan's history comes in swaths

Figures marked *prototype* are from rough patches to fa30e3c4, one run each. Code paths are under `internal/`.

## The problem

On 40,000 agents a day's plan had 52% of its history after 33 minutes. [One machine shows it too](../measurements/history-on-one-machine.md):

| | `far` | `scaled` | Target |
|---|---|---|---|
| Day graphs | 88 s | 139 s | 20 and 30 s |
| Every step | 372 s | 560 s | 80 and 120 s |
| Calls to an agent | 427 | 504 | 150 |
| A real agent's core-seconds | 5.7 | 6.9 | 3 |

Twelve engines each cut their own batches, and each batch is a call to every agent. After 30 to 46% of calls the store must confirm the agent's copy,
and the aggregator holds one of its 24 turns meanwhile. The next bounds are the fullest engine's `--history-rate`, and the aggregators' cores.

| Stage | Unit (prototype) | Least time on the fleet, extrapolated |
|---|---|---|
| Turns | 515 calls an agent | 460 to 520 s |
| A full agent | 5.9 core-s, 66 MB | 120 s at 5% of a core |
| A shard's merge | 48 core-s, 2.2 GB out | 145 s for three shards on a core |
| The fullest engine's link | About 6 GB | 240 s at 24 MiB/s |

An aggregator also makes at most 2,000 calls a second (`callsPerSecond`). At 427 calls to each of 375 agents that alone is 80 s, and at 150 it is 28. The prototype's simulated agents passed that limit by.

## What the prototype gained

| Seconds | Day graphs | Every step |
|---|---|---|
| One far aggregator, unchanged | 128 | 456 |
| Confirming beside the calls, alone | 21 | 101 |
| Fixed pieces that each shard builds, alone | 37 | 179 |
| Both, and the newest hour first | 19 | 84 |
| Four regions, unchanged | 172 | Over 720 |
| Those three | 48 | 233 |
| And one aggregator merges the regions | 33 | 132 |
| And tables keep only 10 minutes | 15 | 62 |

Sums as dense rows took a shard's merge from 31 to 4.7 core-s, in a benchmark. These did not help: a whole day in one call (8.2 core-s against 2.5 for hours), quarter hours (4.4), no archive, and no compression.
The barrier on the slowest shard did not bind, against all guesses. A barrier between the coarse pass and the fine one does help.

## The design

- A **strand** is summaries of one plan whose history is evaluated together: whole bundles of one class, grouped by metric, up to a size.
- A **swath** is one strand over one fixed stretch of time. It is one call to each agent.

`tile`, `band` and `family` had other meanings already. [The design](../../docs/design.md#invariants) has the seven invariants, as 9 to 15.

| Question | Chosen | Set aside |
|---|---|---|
| Who drives a shard's work? | The engines. A request's `Along` names the whole swath, whoever holds it, so the protocol did not change. A shard runs as far ahead as the quickest engine asks. | The prototype had each shard run a build of its own. That must be started, stopped and resumed, and after a failover begins again from the top. |
| How large is a swath? | By the plan's reservations, at most 5 MiB from an agent and 64 MiB from a shard. Those are about twice the truth. Strands are packed for 1, 3 or 6 hours by their windows, and then take the longest stretch that fits. | Sizes learnt from replies differ between engines, and so would their swaths. An engine still learns how much of a swath it can take at once. |
| What keeps a slow summary from delaying others? | Classes, and summaries that rank whole windows, have strands of their own. A strand has at most 3 of a generation's 12 pulls. | Lanes by the measured pace of each bundle, which engines measured differently. A slow summary of an ordinary kind now delays its strand. |
| When does the second pass begin? | Once the generation is active. That is a recorded fact, and holds for all engines at once. | The old wait was 3 s and twice the last batch's time. |
| Is the newest hour built whole first? | No. Nothing is served until the coarse day is there, so it would only delay day graphs. It is the first of the second pass. | The prototype did so. |
| What does a repair name? | The strand's bundles that read the same metrics, at the stale times. Short repairs of one class share a pull. They take the newest and the oldest stale panes in turn. | The whole swath would have one team's late sample call every agent. |
| What if a swath is too much? | After a timeout or a lack of room, an engine asks for less, and names only that. | |
| Who merges the regions? | For runs of 30 minutes or more, a root. The swath chooses its region, so both holders meet there. If it fails, the engine merges the regions as before. | One holder builds and the other copies: the builder still takes four regions. |

A generation that already serves, as after a restore, has no first pass. It gets its swaths whole, newest first.

### What the root changed in the merger's cache

Two arguments held only while a merger asked the shards themselves.

- It checked its cached merges against a caller's floors, and claimed the rest a moment later. A merge that began in between was taken to be new enough.
  A root's may come from another merger's cache. Both steps are now under one lock.
- It let each merge's positions stand for those of all earlier ones. A root that fails over to another merger can get older ones.
  Each cached merge now keeps its own, and a reply has just those of the merges in it. That is also less code.

Neither was seen to go wrong. Both were found by reading.

## Measured

One run each, with seed 7, on a busy machine. `far` had 4 cores, and `scaled` 8, which other tests shared. The rows that name fa30e3c4 are [the earlier ones](../measurements/history-on-one-machine.md).

| | Day graphs | Every step | Calls to an agent | Into the fullest engine | A real agent | Aggregators |
|---|---|---|---|---|---|---|
| `far`, just before | 87 s | 373 s | 429 | 46 MB | 6.9 core-s | 127 |
| `far`, swaths alone | 19 s | 103 s | 60 | 48 MB | 7.1 | 40 |
| `far`, with [the shard's changes](a-shard-keeps-each-evaluation.md), another seed | 11 s | 61 s | 58 | | | 28 |
| Its target | 20 s | 80 s | 150 | | 3 | |
| `scaled`, fa30e3c4, on 4 cores | 139 s | 560 s | 504 | 330 MB | 6.9 | 535 |
| `scaled`, swaths, roots and [confirming beside the calls](confirming-beside-the-calls.md) | 38 s | 175 s | 58 | 170 MB | 8.2 | 224 |
| `scaled`, and the shard's files and pace | 40 s | 179 s | 57 | 168 MB | 7.9 | 226 |
| Its target | 30 s | 120 s | 150 | | 3 | |

Roots were not timed alone. Their own gain is the bytes: 330 to 170 MB. Swaths made an agent's day no cheaper.
All 595 answers of the first `scaled` run were checked, and were right. The 99th percentile of their lag was 23 s. The second run was stopped before its check.

### What bounds `scaled` now

| Bound | Least time |
|---|---|
| The fullest engine's link: 170 MB at 1.32 MB/s | 128 s, of which 20 s for the first pass |
| All nodes' 770 core-seconds on 8 cores | 96 s |
| 58 calls to 375 agents, at 2,000 a second | 11 s |

**So `scaled` misses its targets, and 120 s is under its roofline.** The planner puts the summaries of one metric on one pair of engines, and two such pairs each take about a third of all bytes.
The second pass also brings the coarse panes again, a seventh of the total. The other 50 s are mostly the start of each pass, in which nothing reaches an engine.
[Both the placement and the order have changed since](every-aggregator-merges-history.md).

### Under overload it is much worse

One rebuild beside 20 dashboard queries a second took 49 and 430 s, and brought 516 MB into the fullest engine. The panels' p99 was 259 ms, against 36 and 126 ms in the 10 s after and before.
The machine's load average was near 400, a long simulation shared the cores, and shards moved all the time, as their rounds took over 3 s. Its answers were not checked.

We take the bytes to come from the moves: a pull whose shard has moved does without its root, and gets a rival. That was not traced. It does not show the target for dashboards as met, nor that for a moved shard.

### Not measured

With swaths: a bucket, a killed aggregator, a restore, repairs at scale, and the bytes at the fleet's size. `compare run` has `--bucket` and `--rollouts killed` for the first two.
