# Design: a new plan's history in swaths

**Nothing of this is built,** since wrong answers were still open, and those come before speed. Figures marked *prototype* are from rough patches to fa30e3c4, one run each.
Code paths are under `internal/`.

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

`tile`, `band` and `family` have other meanings already.

- A **strand** is summaries of one plan whose history is evaluated together: whole bundles of one class, grouped by metric, up to a size.
- A **swath** is one strand over one fixed stretch of time. It is one call to each agent.

**The protocol need not change.** `ShardPanesRequest.Along` today has the engine's own batch. It becomes the whole swath, whoever holds it. A shard then knows nothing of strands.
It runs as far ahead as the quickest engine asks, and a substitute builds only what is still lacking. The engines keep the barrier, and the yielding to late live panes.
The prototype had each shard run a build of its own. That must be started, stopped and resumed, and after a failover begins again from the top.

For a pull that is not of the newest panes, a shard promises this:

1. If it lacks some of the wants, it calls each agent once for all that it lacks of the swath. Other requests for the swath wait for that.
2. It keeps the outcome on disk, the coarse steps too. A request reads only its own part. Engines drift hours apart, so memory will not do.
3. It keeps the rule of `pull.Bundles`, and invariants 5 and 6.

## The work, in three parts that share no file

### A. The shard: `role/aggregator` but for `regions.go`; `pull/cache.go`, `bundle.go`, `split.go`

1. **Confirm beside the calls. Do this first: it is the largest gain, in about 70 lines.** `shard.unusable` starts `history.usable` and returns at once. `shard.gather` waits for all verdicts before it returns.
   After a refusal it merges again, and confirms each reply first. This is not for the newest panes, whose replies enter `contributor.cache`. Test a refusal and a failing store, and plant the bug.
2. Make the archive keep promises 1 to 3, so that there is one budget, checksum and resumption. A file is one evaluation, with a section for each bundle and the spans that are still valid.
   A change cuts spans. Changes are recorded from before the first call. This replaces the windows of five minutes.
3. Evaluate two or three swaths at once. Then see what binds: `HistoryFanOut`, the 24 turns, or `callsPerSecond`.

### B. The engine: `role/engine/collector`; a new `pull/swath.go`; `pull/puller.go`, `regions.go`, `deal.go`; `role/aggregator/regions.go`

This gains by itself while a shard's history fits in its memory cache.

1. **Strands.** Group bundles by class and by whether they have coarse steps. Sort by metric, pack up to a size, and take the widest stretch from 5 minutes to 6 hours that fits. The coarse stretch is six times that.
   `Reserved[Engine].Disk`, for each millisecond of history and each group, gives a size. For the 50 panels on four hosts it says 5.8 MB an hour from one agent, about twice the truth.
   A limit of 3 MB should then give some five strands and 100 calls. Bound the size on a shard too. A twin goes with its summary. Partitions that agents split keep the engine's own batch as `Along`.
2. **Replace `pastLane`** (`past.go`, `pace.go`, `awaitFirstPass`) by one picker for each generation. It has about eight pulls under way for what is missing, and eight for what is stale. A free place goes to the strand with the fewest.
   Repairs take the newest and the oldest stale panes in turn. A repair's `Along` has only the strand's summaries of the same metrics, or one team's late sample would call every agent.
   Widen `Along` to whole multiples of five minutes, since engines' edges differ by seconds.
3. **Keep `paneBytes` and `longest`.** A region's hour is up to 160 MB, so an engine must still take a swath in parts. Its cuts just no longer reach the agents.
4. **Order.** A staged generation has its coarse day built, and then, once it is active, its fine steps from the newest back. The prototype built the newest hour whole before activation.
   But nothing is served until then, so that should only delay day graphs, and two tests in `handover_test.go` forbid it. Today the newest hour comes last only because `nextTile` begins deep.
   A generation that already serves, as after a restore, should get the newest hour whole first, then the coarse day, and then the rest.
5. **Merge once.** For long spans, deal the wants over all aggregators, as for `inOneMerger`. That root asks one merger in each region, and both holders fetch its result.
   `Cache.ShareMerged` and `region.positions` already keep invariant 7 below. The root needs room of its own for replies: if it shares the regional mergers' semaphore, two aggregators can wait for each other.

### C. The bytes: `model/summary`, `execution/evaluate`; `pull/gather.go`, `results.go`, `patch.go`

1. Add sums as dense rows, straight from the reply, inside `summary.Block` and `summary.Merger`. Keep blocks for holes, negative terms, mixed schemas, and the marks of lone series.
2. Bring an agent's day from 5.9 to 3 core-s. It decodes 101 million samples of a day that has 11 million. A swath must fit one call (`evaluate.LongBytes`): the prototype raised that from 6 to 16 MiB.
3. Compression is 41% of a small aggregator's time.

A blank result must keep its code on the wire, since the rig's simulated agents also answer fa30e3c4.

Last, build the past of tables after all else. That needs a key in query files, and saves 63% of the engines' bytes.

## Invariants, for docs/design.md and the simulation

1. Nothing leaves a shard, or reaches its disk, before all its copies are confirmed.
2. A swath records changes from before its first call, and goes with its view of the log.
3. A bundle's panes at one time come from one evaluation.
4. Each merge takes each child once, and replaces. Running ahead only fills a cache.
5. Swaths are keyed by plan. Losing one only costs time.
6. No pass waits for a later one, and swaths yield to live panes.
7. A merged swath is served only if it meets the caller's floor for every shard, and it returns its positions.

## Measuring

    go run ./test/fleet/compare run far --rounds 1       # 2 cores; 8 minutes today
    go run ./test/fleet/compare run scaled --rounds 1    # 14 minutes on 4 cores today; it will need 8 once it stops waiting

Simulated agents send blank panes, so part C must go by benchmarks, and by `agent=`. The rig has no bucket, no dashboards during the rollout, and no faults yet. The real fleet was three to five times slower than the prototype's model.
