# The whole fleet, with a day of history

**The main target, a day's dashboard under faults on 40,000 hosts, was missed.** The day's plan did not finish building, and the cluster collapsed twice under the queries that it could not yet serve.
A plan with 65 minutes of history then served 15,402 queries under faults with a p99 of 37 ms. No sample was found lost.

## The questions that need more machines

1. On 30 cores: does a day's rollout end, with agents and aggregators as densely packed as the whole fleet's will be, and what bounds it? Loopback is not paced and has no delay, so one machine cannot say.
   Do the four faults, the audit and the report of a day pass between machines? How much disk does each role take?
2. On about 700: are the targets met with 40,000 agent processes and a day of history? The agents alone need about 700 GiB.

[Scale](../../docs/scale.md) has the layout. The 716 cores were held for 79 minutes, and each figure is of one run.

## What ran

| Part | Code |
|---|---|
| The rehearsal | c1651f83 |
| Loading the day, the first rollout, and the shard of full hosts | 734f52e8 with the change of 1ee24784 |
| Everything in the table of targets, on every node | 8b7e3a44 with the changes of 69e17f29 and 5329ea70 |

So one commit did not run from first to last: all nodes were restarted on their data after the load.

**Thinned:** 24.5 hours of every host, pod, service and metric, with one route for each pod, one value of each team metric's first label, one processor for each host, and scrapes 24 or 30 s apart.
That is about 170 series a host, and 21.6 billion samples, which loaded in 7 minutes, 2 of them stalled. For the next hour each host wrote about 1,500 series: 5 million samples a second.

**Two machines vanished, for reasons unknown.** A raw node's log was taken over with no gap, and the machine was replaced. Later a machine of 909 hosts went for good.
So the short plan's rows had 39,091 live hosts and 4.8 million samples a second, and stand-ins for the other 909.

## Targets

| Target | Result | Departures | |
|---|---|---|---|
| Day graphs in 2 minutes | 13 min 17 s | The second try. A raw node was lost meanwhile. | missed |
| Every step in 5 | 40% after 16 minutes. It was given up at 52%, after 33 minutes and both collapses. | | missed |
| Under faults, with a day: p99 of 100 ms, none refused | Two tries, each stopped after about 3 minutes: 4,511 of 19,141 got a fresh answer, and the lag reached 3 minutes | Beside the unfinished rollout. Graphs of 6 and 12 hours had steps of a minute, and in the second try those of an hour too. | **missed** |
| The same on the short plan | 15,402 queries, all from summaries: p50 9.7 ms, p99 37, slowest 96 | Ranges and windows of up to an hour were asked. The plan kept its windows of a day. | holds, but is not the target |
| Under 30 s behind | 27 s at p99, and 33 at most | Short plan | missed |
| Servers: 25 cores and 150 GiB | 38 cores and 306 GiB. They were 169 and 997. | Short plan | missed |
| Acknowledgements: p99 under 1 s | 1.7 s, and 135 ms at the median. It was 4.0 s. | Short plan | missed |
| A raw node is down for 22 s | None of 2,249 refused. Slowest: `p99_by_service`, 82 ms. | Short plan, and steps of 45 s | met so |
| An engine is emptied | None of 2,311. `service_p99`, 118 ms. | The same | met so |
| All aggregators are killed | None of 2,286. `rate_by_service`, 61 ms. | The same | met so |
| A region is cut off | None of 2,214. `failing_services_now`, 65 ms. | The same. The cut lasted only 24 s, and answers were 49 s behind, so a longer one might pass `max_lag`. | met so |
| Nothing lost | Three series of each of 39,091 hosts, and all series of 43: none lost or changed in 450 million samples | The lost machine's hosts were not audited. | met |
| Nothing wrong | [Below](#checking-the-answers) | Only fleet totals had their values compared. | 143 could not be judged |
| The highest rate that holds 300 ms | 5,000 a second, at 106 ms. At 7,500 it was 669 ms, of which the one driver's own delay was 277. | Short plan, 6 s a rate | reported |
| 500 teams, the cascade, edits and unplanned queries | No time was left. | | not run |
| No node over its ceiling | The fullest aggregator had 1.87 of 2.06 GiB, and raw node 15.5 of 18.8. No node ended by itself. | Without the teams, and the two lost machines | met so |

**Day graphs are quick once they are built.** For 80 s beside two rollouts, with no faults and `source=summary`, 283 graphs of a day had a p99 of 97 ms, and 185 windows of a day 59 ms.
None of those was refused. Of all 4,141 queries 192 were: the refusals that were read named panes of the collapses, which were still unrepaired.

**A shard of 125 full hosts with a full day,** with all roles on one machine of 8 cores: loaded in 194 s, day graphs in 26 s, every step in 94 s, and a p99 of 20 ms with no faults.
None of 6,192 answers was wrong, with the values of 2,317 compared. Its engine was told that it had 64 GiB of disk, on a smaller one.

### Checking the answers

Timing and claims were judged for every answer above. Values were compared only for fleet totals, since one time in 7 of the rest would have taken 6 core-hours.

| Answers | Steps compared | Compared | Differed |
|---|---|---|---|
| The day's plan, with both collapses | All | 1,213 | 0 |
| The short plan, under the five faults | The newest | 2,363 | 143 |

The 143 are every asking of `sum(increase(http_requests_total[1h]))`, the one total whose window reached the lost machine's last 193 s. Its record of those writes went with it.
The five that were read were 94 to 99 million too high, in 66 billion, and the raw store has 97 million for those hosts and seconds. That explains them, and does not prove them right.

## Bottlenecks, in the order met

### The rehearsal: 1,000 agents

Day graphs took 214 s and every step 20 minutes, with machines of agents and aggregators about 70% busy and a flat profile. In one dump, 11 of an aggregator's 24 turns waited for the store to confirm a reply.
With a day, p99 under faults was 83 ms, and three faults, the audit and the report passed. The region was not cut. The bucket touched 11 GB, an aggregator 3 and an agent 4 MB.

`auto` planned 25 of the staged plan's summaries again. An engine now leaves out what a staged plan will serve (c3bf5b47). The whole fleet then got no such generation. The gain in time was not measured.
**The rehearsal showed none of what follows.** It had 2 logs and 12 shards, and the fleet 16 and 355.

### 1. Every agent called every raw node

A starting agent checked all 16 logs, and retried each until it answered. So each raw node was offered 40,000 connections, on machines that allow 20,000 files. Loading ran at a twentieth of its speed.

The first fix (1ee24784) went out without a test, and did nothing: opening the samples woke all the watchers anyway. That cost a restart. The stall then ended by itself after two minutes, as idle connections closed.
The test, written afterwards, showed the mistake at once. With 8b7e3a44, all 40,000 agents restarted with four minutes of backlog and caught up in about a minute, on about 7,000 connections to each raw node.

### 2. Asking who owns a log kept the bucket down

Three minutes into the first rollout, all 17 logs stopped taking writes. Ceph's machines that held the bucket's index, of one core each, were saturated in RocksDB's iterators.
A write that waits asks who owns its log, and each raw node answered that with a listing for each log. So a slow bucket got more listings. What first slowed it is not known. It had not recovered after 2.5 minutes.

A node now reads two claims in place of the listing, and lists once a minute (69e17f29). The outage did not return, even when raw nodes failed. But all nodes were restarted too, and two parts of the index were later moved
to other machines, so the change was not measured alone. Compacting the index by hand never got an answer.

### 3. A rollout that never landed a batch

After three minutes the plan had 1%, and one engine had taken in 2.6 GB for nothing. Under a rollout's load some round passes 3 s, and its shard moves: engines logged over a hundred moves.
Each move restarted the whole region's merge. By the code, the second restart sends the engine to all 89 shards directly, which cannot end within a pull's 3 minutes at `--history-rate`.

A rollout's merge of over 16 shards now ignores moves, and has 10 minutes (5329ea70). The two were not measured apart. That engine then took 1.6 GB for the whole first pass, which ended in 9 minutes.
The cost is that such a merge, if caught in a partial cut, waits up to 10 minutes. **Repairs still restart,** and panes were still missing 10 minutes after the first collapse.

### 4. Open: the rollout's order

- `pooled by (service)` has no coarse pass, so it alone held activation for 4 minutes more. It also ended last in the short plan, which took 7 minutes.
- The second pass builds the hour before the install last, which is the hour that most graphs show. The guess that 24% done meant the newest two hours was wrong, and began the first collapse.
- A batch ends with the slowest of 355 shards. At one look, 38 of the nearest region's 40 aggregators had no call waiting, and most of the farthest's had over 50.
- A staged plan built almost nothing in 2.5 minutes beside the damaged partial one. Installing a plan of one query first got rid of that one.

### 5. Open: queries that leave summaries stop the rounds

A planned query that lacks panes goes to the raw nodes, or to all agents. Each engine allows 16 such calls, so twelve allow 192. One aggregator had over 300 calls of queries waiting, and had run 3,744 stand-ins for them.
Those filled the raw nodes' 96 cores, rounds timed out, and then every query lacked panes. Writes went on. It ended one to two minutes after the queries were stopped, and not before.

The second try asked only for steps that had been built, and collapsed within a minute. A third, with no faults, reached a lag of 44 s with about a hundred queries off summaries and an install measuring the fleet, and was stopped.
Both came soon after a collapse, so unrepaired panes may have begun them. With `source=summary` the lag stayed under 32 s.

This guard for `onRawNodes` compiles, and **was never run**: a restart of the engines seemed likely to lose the partial plan, and the short plan never fell back.

    if !r.reader.waitUntil.IsZero() && nodes.Agents >= 5000 && !nodes.narrow {
        return nil, nothingFresh{failf(Unavailable, "the fleet is too large to answer its dashboards from raw samples")}
    }

A better fix would keep queries from starting stand-ins for agents that are only slow, and share one allowance among engines. No test shows the collapse yet.

## The figures that the manual had for 0.4

### 40,000 agents with a day's plan

| Situation | Result |
|---|---|
| Installing the 50 panels | Day graphs after 13 minutes. The finer steps were given up at 52%, after 33. |
| 50 queries a second meanwhile, with 1% of agents paused and an aggregator killed | In two tries, three queries in four were refused, timed out or were drawn minutes old. |
| The same for 80 s with no faults and `source=summary` | Graphs of a day had a p99 of 97 ms, and windows of a day 59 ms. Of all queries, 5% were refused. |

Graphs of 6 hours and more had steps of a minute. So did those of an hour, but for the first try.

### 40,000 agents with 65 minutes' plan

This plan took 7 minutes to build. Queries had ranges and windows of up to an hour, and the default `source`. One machine with 909 hosts had been lost.
Every query was answered from summaries.

| Situation | Queries | p50 | p99 | Slowest | Behind, at most |
|---|---|---|---|---|---|
| 1% of agents paused, and an aggregator killed | 15,402 | 9.7 ms | 37 ms | 96 ms | 33 s |
| An engine emptied | 2,311 | 8.6 ms | 37 ms | 118 ms | 25 s |
| A raw node down for 22 s | 2,249 | 9.3 ms | 31 ms | 82 ms | 40 s |
| All aggregators restarted | 2,286 | 9.3 ms | 36 ms | 61 ms | 33 s |
| A region cut off for 24 s | 2,214 | 8.5 ms | 37 ms | 65 ms | 49 s |
| 5,000 a second for 6 s, the highest rate that held 300 ms | 28,199 | 14 ms | 106 ms | 558 ms | 24 s |

The other rows had 50 queries a second. In the first, writes were acknowledged in 135 ms at the median, and 1.7 s at p99.

### Smaller fleets with a whole day

| Fleet | Day graphs | Every step | p99 |
|---|---|---|---|
| 1,000 agents with thinned history, on 30 cores | 214 s | 20 minutes | 83 ms, under faults |
| 125 agents with full history, on one machine of 8 cores | 26 s | 94 s | 20 ms, with no faults |

### Sizing

Use is that of the first row of faults above. Memory is the sum of the peaks of private memory.

| Role | Nodes | Machines | Cores used | Memory | Largest node, in the whole run |
|---|---|---|---|---|---|
| Agents | 40,000 | 44 of 8 cores | 48 | 18 MiB each | 30 MiB |
| Aggregators | 160 | 40 of 4 | 23 | 185 GiB | 1.9 GiB |
| Engines | 12 | 12 of 4 | 2.2 | 12 GiB | 4.1 GiB |
| Raw nodes | 16 | 16 of 6 | 12 | 109 GiB | 15.5 GiB |
| Controllers | 2 | 2 of 4 | 0.4 | 0.3 GiB | 0.6 GiB |
| **Terrace, without its agents** | | | **38** | **306 GiB** | |
| Ceph, with one copy | | 36 of 1, and a gateway beside each raw node | 5 | 44 GiB | |

- Rollouts need spare cores. Over the day's rollout and its overloads, agents used 123 on average, and aggregators 56.
- A raw node had about 7,000 connections. Allow it far more open files than that, as the systemd units do.
- Give Ceph's bucket index fast machines. It was the first part of the bucket to saturate.
- Size engines with [`terrace plan check --topology`](../../docs/reference/topology.md). They follow the groups, and not the hosts.
