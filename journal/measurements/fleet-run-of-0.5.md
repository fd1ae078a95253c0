# The whole fleet at 0.5

## The questions that need more machines

1. On 38 cores: does the script work between real machines, now that agents dial out and history comes in swaths? With 834 agents on one machine of 8 cores, 70 ms from the store,
   how long does a day's rollout take, and do the agents fit its 32 GiB, also with the teams' plan? Our own machine has no memory to spare for that many.
2. On about 710: with 40,000 agent processes, 355 shards and a day of history, where does a rollout's time go, and do dashboards keep their targets under faults and with 500 teams?
   The agents alone need over 700 GiB. The last rehearsal showed none of the whole fleet's five bottlenecks, so no smaller cluster answers this.

Some targets that were to be met on one machine first are still missed: see [the round](../round-of-0.5.md).
The run went ahead without them, since the round had no later chance.

## The answers

**A day's plan still does not work on the whole fleet, and nor do large failures or 500 teams.** An hour's plan does: p99 was 40 ms under the usual faults. No sample was found lost, and no compared answer wrong.
[Where the time goes](where-the-fleets-time-goes.md) has the phases. The 710 cores were held for 79 minutes, and each figure is of one run.

| Run | History | Code | Agents |
|---|---|---|---|
| The rehearsal | 24.5 hours, thinned | 87c5c562, restarted on 820ae3b2 and 37ef0e80 | 834 |
| The first | The same | 8c8ecbd4, and after 16 minutes two experiments | 40,000 |
| The second, on wiped machines | 65 minutes, thinned | f5a6b2cd, with engines and aggregators of 04140b5f | 39,166 |

So no run had one commit from first to last. Five machines vanished, for reasons unknown: three of agents, one of Ceph and one engine. One of them was not replaced before the second run, hence its size.
The first run's aggregators had `GOMAXPROCS=2`, so that the planner would not count on cores that five of them share. That left each one turn for merging, and may have halved its busiest mergers' pace.
The second run's had the default, and its engines were told of 256 GiB of disk that they did not have.

| Target | 0.4 | Now | |
|---|---|---|---|
| Day graphs in 2 minutes, and every step in 8 | 13 minutes, and never | Not active after 18 minutes. With 65 minutes of history, 123 and 305 s, where 0.4 took 7 minutes. | **missed** |
| A day's dashboards under faults | Most failed | Not run. With no fault, 68% of 4,520 answers were 6 to 8 minutes old, with a warning. | **missed** |
| The same on an hour's plan | p99 37 ms | 15,392 queries, all from summaries: p50 8.7 ms, p99 40, slowest 123. At most 30.9 s behind. | holds but for 0.9 s, and is not the target |
| 500 teams, rules, edits and unplanned queries | Not run | The teams' install was not admitted in the 5 minutes that were left, on a cluster that had not recovered. Its measurement timed out on 230 of 347 shards. | **not shown** |
| 10,000 queries a second | 5,000 | 2,500 held, at 32 ms. 5,000 had 340 ms. | **missed, and lower** |
| Servers in 25 cores and 150 GiB | 38 and 306 | 46 and 189 | **missed** |
| Acknowledgements in 1 s at p99 | 1.7 s | 1.8 s, with 1% of agents paused. The median was 150 ms. | **missed** |
| Large failures: no drawn request refused | | None of 26,571 was. Their p99 was 259 to 593 ms. | met, for shorter faults |
| And fresh 60 s after the backlog | | [No](#large-failures) | **missed** |
| Nothing lost | | Three series of 38,333 hosts, and all series of 92: none lost or changed in 59 million samples, after all those faults | met |
| Nothing wrong | Fleet totals only | The newest step of 11,401 answers was compared, 6,123 of them under the usual faults, of all kinds of panel. None differed. | met so far |

Timing and claims were judged for every answer. **No value was compared during the large failures,** nor in the first run: a vanished machine took its hosts' record with it each time.
For the same reason the report had no record for 50,117 answers of the climb. The first run was not audited, and its driver's files were too large to fetch and are lost.

## The rehearsal

Day graphs took 302 s, with the agents' machine 95% busy, a quarter of that stolen by its host. So we expected agents' cores to bound the fleet, and [a third of their work was removed](merging-and-evaluating-history.md).
**That guess was wrong:** on the fleet, agents' machines were 44% idle. As last time, the rehearsal showed none of what follows. It had 10 shards, 2 engines and one region.

It did show that checking 500 teams' dashboards took 184 s, and that they need 40 GiB of engines' disks. A timer slack of 5 ms for agents changed nothing that we could see.

## The first run

1. **A quarter of the aggregators did the merging.** The median one made 12 merges and the busiest 435. [All of them do now](../decisions/every-aggregator-merges-history.md).
2. **The two pooled sketches advanced by 1% a minute,** so each agent had 430 calls where the plan has 65 swaths.
3. **Late hosts kept the plan from becoming active,** even under a controller that was patched to ignore those two.
4. **Repairs waited behind swaths,** once a second patch had forced the plan active. Nothing collapsed under the queries, as it had in 0.4: the lag of rounds stayed under 35 s.
5. **Engines that restart in the second pass lose the first** (30.7). We restarted them with a patch that built nothing older than an hour, to measure serving alone. They came back with 5% for 17%, which ended the run.

[A rollout beside late hosts](../decisions/a-rollout-beside-late-hosts.md) has the causes and fixes of 2 to 4. The second run became active unaided, and built the sketches. **None of those fixes has met a day of history at this size.**
We first blamed 22 moves of shards, which had come ten minutes before the install, and then the sizing of swaths.

## Large failures

They were meant to come one by one. For lack of time they were shorter than their targets, and each began before the last was mended.

| Seconds | What happened | Answers |
|---|---|---|
| 0 to 180 | The far region was cut off: 10,000 agents and 40 aggregators. | Rounds stood still for about 100 s, and **all** dashboards fell behind, by up to 253 s. Engines logged 1,381 moves of shards. Raw nodes were 61% busy, for 30% before. |
| 255 | Rounds had caught up. | Graphs still had stale panes from the cut. |
| 262 to 382 | The bucket's gateways were stopped. Five of the 16 came back 35 s early, by mistake. | Frozen, with warnings, as designed |
| 382 to 458 | The bucket was back. | **No recovery.** Raw nodes had run out of their 20,000 open files. |
| 458 to 560 | A third of the servers lost power. Only controllers' data lay on disks that drop unsynced writes. | Still frozen |
| 665 | The last log had an owner. | The newest panes were fresh 40 s later. |
| 1,040 | The run ended. A machine of 833 hosts had been gone for about 8 minutes. | **Graphs of an hour were 17 minutes behind,** and repairs kept timing out. |

Three bugs are open, none with a test:

- **A lost region stops the rounds of the other three** (30.4). By the logs, other regions' aggregators take its 89 shards, and stand in for 10,000 hosts from the store. With 200 agents that took seconds.
- **While the bucket is down, a raw node is offered more than 20,000 connections** (30.6). It has about 7,000 in health. We infer that agents whose log fails ask every raw node for its owner.
  The systemd units allow a million files, and these machines did not, so an installed cluster may not meet this.
- **Repairs of several minutes do not end** (30.5). A repair calls every agent, has 3 minutes, and begins again. The busiest machine of agents was 4% idle, but the teams' measurement ran then too.

Five of a region's six live mergers were on one machine, which was 90% busy when the others were 30%. They are now spaced through the region, which is not measured.

## What we would do next

1. Give the rigs late hosts and many aggregators to a region. Both bottlenecks of the first pass needed only those, and not 40,000 agents.
2. Bound what a lost region may cost the rounds, and let a repair keep what it has when it times out.
3. Spend a fleet on one question. Five experiments in one hour left three of them confounded.
