# The new history, timed against the old

6187af99 builds history as 0.4.1 does, and d6697115 has swaths, roots, confirming beside the calls, and the shards' files and pace. It lacks the agents' links and the bound on mergers, which came later.
The two ran in turn, three times each, on an idle machine of 32 cores, with a new seed for each run. `compare run far --rounds 1` had 8 cores, and `scaled` the other 24 at the same time.
Each commit ran its own build of the rig, which checks its answers. None was bad. [Each change's own gain](../decisions/history-in-swaths.md) is from single runs.

| | `far`, old | `far`, new | Target | `scaled`, old | `scaled`, new | Target |
|---|---|---|---|---|---|---|
| Day graphs, s | 88, 78, 88 | 6, 5, 7 | 20 | 96, 96, 94 | 24, 22, 24 | 30 |
| Every step, s | 360, 356, 374 | 52, 50, 52 | 80 | 396, 379, 403 | **133, 138, 142** | 120 |
| Calls to an agent | 427, 423, 438 | 54, 51, 56 | 150 | 426, 427, 435 | 56, 57, 65 | 150 |
| Into the fullest engine, MB | 38, 46, 46 | 51, 47, 38 | | 330, 304, 340 | 177, 175, 192 | |
| A real agent, core-s | 5.9, 6.5, 6.5 | **8.5, 7.3, 7.6** | 3 | 7.3, 7.1, 7.0 | **8.6, 8.3, 8.3** | 3 |
| Aggregators, core-s | 163, 166, 170 | 37, 34, 36 | | 718, 724, 725 | 249, 263, 254 | |
| Engines, core-s | 74, 76, 76 | 23, 22, 21 | | 146, 139, 145 | 63, 66, 65 | |
| The store, core-s | 58, 59, 60 | 11, 10, 11 | | 260, 261, 268 | 97, 140, 103 | |
| Queries' p99 meanwhile, ms | 4.5, 4.7, 5.1 | **10.9, 11.0, 10.0** | | 8.9, 7.6, 6.5 | **14.5, 11.6, 16.8** | |

The new rig counts only the calls that an agent can answer (4d84b8eb), so that row is not quite like for like.

Three things got worse, and none is traced.

- An agent takes a fifth more processor time.
- The p99 of the few queries that run meanwhile doubled. They were at most 21 s behind, as before.
- Just after the rollout, the servers of `scaled` used 0.29 to 0.34 cores, against 0.14 to 0.17. In two runs of `far`, one and two of the queries then came from raw samples, and in the old runs none.

## The figures of 0.4, on 250 thin hosts

The manual had these before. They were not measured again.

    compare links --no-peers --loads faults,rollout --rounds 1 --phase 8s

A day of the 50 panels is built again for the 250 thin hosts, under 50 queries a second.

| Commit 8a1bfb87 | Each run |
|---|---|
| Until day graphs come from the new generation | 17, 14, 14 s |
| Until it serves every step | 66, 51, 49 s |
| p99 meanwhile | 91, 91, 70 ms |
| p99 just before, under faults | 94, 64, 62 ms |

In the first run, the machine's host kept its cores waiting for a quarter of the time.

A full host's day takes its agent 4.5 to 5.8 core-seconds, in the `cost` run with four hosts. It takes the aggregator 3.0 to 3.3, which is twice as much as in 0.3.0.
The targets of 1.5 and 0.4 are missed.
