# Rollouts after the redesign

Commit b31c2468, against 0.5.0. The tester is a model, and had 20 minutes on five cores of a busy machine.
No answer was wrong. Two finds cost time. Both are new since 0.5.0, and come from asking a shard again (8c35b1f2).

## Finds

### 1. One aggregator that is cut from the others takes a graph off summaries (P11)

One of six or eight aggregators cannot reach the other aggregators. The engine, the agents and the store reach all. Then a host sends 20 late hours.

| Case | Each repair takes | The day's graph is refused with `source=summary` |
|---|---|---|
| This build, 6 aggregators in one region | 75, 73 and 70 s | For about 20 s each time |
| This build, 8 in two regions | 73, 75 and 71 s | For about 20 s each time |
| 0.5.0, the same two | 10 to 16 s | Never |
| This build with no cut, 6 in one region | 5 s | Never |

With three late hours and 4 aggregators a repair takes 39 to 45 s, where 0.5.0 takes 5 to 8. That stays within `max_lag`.
A cut between regions costs 23 to 25 s. One cluster, of 8 aggregators in one region, was not slowed, and why is not known.

**Cause, by reading.** `isDear` in `pull/again.go` has long repairs insist too, though queries wait for them. A merger asks the cut shard for 30 s before the engine may try another way.
Each merger has its own `outages`, so a repair that meets two mergers in turn probably waits twice. An outage is forgotten after 30 quiet seconds, so each later repair pays again.
The decision's entry says that only the first slices of a lasting cut wait.

**Script.** `HOURS=20 AGGS=6 REGIONS=1 repair-under-a-cut.py one`, in 6 minutes. `one old` runs 0.5.0, and `control` leaves out the cut.

### 2. With little memory, a rollout takes two to four times as long as on 0.5.0

There is no fault and no late write. The plan is admitted, and has one summary of native histograms. The rollout ends, so this breaks no stated bound.

| Aggregators' `--memory`, and groups | This build | 0.5.0 |
|---|---|---|
| 32 MiB, 40 | 103 and 167 s | 30 and 45 s |
| 64 MiB, 100 | 94 s | 51 s |
| 1 GiB, 40 | 13 s | Not run |

A plan of 14 queries at 32 MiB took 151 s and over 177 s. On 0.5.0 it took 34 to 91 s.

**Cause.** `mayPass` counts `NoRoom` as passing, so a shard is asked for the same panes for 30 s. The engine then asks for a quarter.
`lane.publish` lets the pull grow by an eighth after each success, until it fails again. The engine's log has "no room just now" every 32 s.
The entry lists this wait as a cost, but not that it recurs.

**Script.** `rollout-with-little-memory.py`, with `old` and `control`.

## What held

`fuzz.py` rebuilds a plan of 11 to 14 queries over a day, on two regions, four aggregators, two engines and 6 or 24 agents.
Late writes go into the history during both passes: through a host's own agent, through another, and straight to the store.
A model judged about 3,800 graphs against their `as_of`. After each of 65 rollouts all queries were compared with `source=store`, in 2,884 graphs. Those of `topk` were fetched but not judged.

None was wrong, no node crashed, and no aggregator or engine passed its ceiling. The faults were:

- Kills, stops, pauses and emptied disks of aggregators, engines and agents. Kills and pauses of the store.
- Restarts of both engines in the second pass, also on old disks and with a mostly blank day.
- Five returns of the store to an older copy, during a rollout.
- Archives of 1 MiB, full disks under them, and 32 or 48 MiB of `--memory`. The highest peak at those was 76 MiB of 112.
- Aborts, and rebuilds on top of rebuilds.
- 0.5.0 mixed into each role. Aggregators, engines, agents and the controller changed release at restarts, in both directions.
- Lasting cuts between regions, between all aggregators, and from engines. Slow links of engines and of three agents.

## Leads

- Find 2's waits should hit long repairs too, and so take graphs off summaries with no fault. That was not run.
- Two rollouts in mixed clusters outlasted a wait of 150 s, behind links of 30 and 150 kB a second a connection. Shards moved back and forth in both. The test's proxy was short of processor time, and was not ruled out.
- With three agents on links of 2 to 30 kB a second and some kills, a rollout took about 3 minutes. It was not compared with 0.5.0.
- Not tried: a bucket, several logs, HA pairs, a history over a day, many owners' edits at once, engines with little memory, and shards with more than a few agents.
