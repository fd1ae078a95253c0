# Figures of the earlier fleet runs

These are of earlier releases, on Cortex. [The run with a day](fleet-run-of-a-day.md) came later.

## 40,000 agents in four regions

| Situation | Target for p99 | Queries | From summaries | p50 | p99 | Behind, at most | Data checked |
|---|---|---|---|---|---|---|---|
| 3,000 queries a minute | 300 ms | 2,300 | 100% | 6.9 ms | 26 ms | 24 s | 69% |
| 500 a second, on 8 minutes of data | 30 ms | 22,780 | 100% | 5.5 ms | 22 ms | 24 s | 70% |
| 500 a second, on 33 minutes of data | 30 ms | 20,268 | 100% | 6.0 ms | **62 ms, missed** | 24 s | 43% |
| 5,000 a second, on 9 minutes | 300 ms | 50,069 | 100% | 4.3 ms | 31 ms | 24 s | 40% |
| 7,500 a second, the highest rate that held | 300 ms | 74,907 | 100% | 5.9 ms | 43 ms | 24 s | 41% |
| 10,000 a second, from one driver | 300 ms | 30,396 | 100% | 107 ms | 1,061 ms | 13 s | 28% |
| 429 agents paused, then an engine's machine and one of 12 aggregators cut off | 300 ms | 6,096 | 100% | 6.7 ms | 36 ms | 37 s | 72% |
| A rollout with those machines gone, and 429 paused agents returning over 2 minutes | | 10,732 | 100% | 6.7 ms | 74 ms | 46 s | 53% |
| 500 a second with those machines gone, on 28 minutes | | 20,268 | 100% | 6.1 ms | 70 ms | 25 s | 49% |
| 500 a second during a rollout, on 32 minutes | | 20,268 | 100% | 6.2 ms | 94 ms | 33 s | 53% |
| All aggregators restarted at once | | 5,565 | 84% | 8.0 ms | Refused | 60 s | 54% |

Rows that name no rate had 3,000 queries a minute.

- **The miss is the network's.** The slowest answers are graphs of all 500 services, about 2 MB each at that length, and most are forwarded
  by the engine that was asked. The slowest of these machines' links took over 30 ms for one such hop. Longer graphs take longer.
- **Rollouts.** The first plan was active 52 s after its install began. The one above took 176 s, for 24 minutes of history, with no gap in service.
  No answer mixed generations, or came from an older one than its engine had already given.
- **Restarting all aggregators** left summaries over a minute behind for 40 s, and cleared by itself in 80 s. That run was without the
  limit on a new aggregator's shards, which has not been measured at this size.
- **A quantile over 250,000 declared groups** was rejected at install, in 7 s.
- **Memory.** The fullest summary memory that `terrace status` showed was 1.6 of 48 MiB on an agent, 1.1 of 2 GiB on an aggregator, and 0.9 of 12 GiB on an engine.
  Whole processes peaked at 27 MiB, 2.1 GiB and 2.8 GiB.
- **Writes.** Acknowledgements took 163 ms at the median, and 4.0 s at p99 with all the faults. Of 9.4 billion samples, 120 million were read back:
  three series of every host, and all series of 429 hosts.

A day of this fleet's data could not be generated. Performance measures 24-hour windows on an engine that holds all
500 services for a full day, fed by 250 hosts.

### Method

| Role | Nodes | Virtual machines (AMD EPYC) |
|---|---|---|
| Agents, and their senders | 40,000 | 39 of 8 cores, in the regions |
| Aggregators | 160 | 12 of 8 cores and 4 of 4, in the regions |
| Engines | 12 | 12 of 8 cores, central |
| Controllers | 3 | 3 of 4 cores, central |
| Cortex, as 12 rings of three copies | 36 | 36 of 8 cores, central |
| Query driver | 1 | 1 of 8 cores, central |

The regions were 20, 30, 50 and 70 ms from the centre. Each machine ran `terrace start` with
mutual TLS and default budgets, and the agents ran under `chrt -i 0`. Hosts enrolled over 5 minutes, and had no earlier history.
The load and the check were `terrace-fleet`'s, with `--source summary`, so a query that would have gone to raw counts as refused.
Traffic went through tunnels that use the machines' cores and add about 2 ms, and the machines' speeds differ by up to a factor of two.

It was one run of 35 minutes, and each row lasted from 3 to 211 s. The rows up to the first fault, but for the third, ran on commit 734bdc0.
For the others, engines had the code of e715ccf, and aggregators that of 6cc58ba until their restart and of e715ccf after it.
[The journal](../replaced/climbing-to-fleet-size.md) has the two phases that failed in between, and led to those commits.

All 307,221 answers were judged on their timing and claims. The values of 47% were compared with exact ones that the checker computes from the
generator's seed: all 29,900 fleet totals at every step, and other answers at one grid time in five. One host too many or too few would show in 25,809 of those totals.

## 4,000 agents with a day of history

With links of 500 Mbit/s and under faults, the dashboard's p99 is 74 to 103 ms. A query that no plan has takes 0.2 to 2 s. Building a large plan is slow.
Lists give one figure for each run.

| The 50 panels, with 40 agents paused and an aggregator killed | Target for p99 | Measured | |
|---|---|---|---|
| 50 queries a second, for 60 s. The first run had cold caches. | 70 ms | 103, 74, 76 ms | missed |
| The same for 30 s, with an engine silent for the last 20 | 80 ms, and none failed | 101, 91 ms. None failed, and the slowest took 948 ms. | missed |
| 500 a second, for 15 s | 100 ms | 106, 79, 95 ms | missed in one run |
| The widest graph with nothing cached, 15 times, with no faults | 90 ms | 134 ms, and 110 at the median | missed |
| 50 a second for 50 s, with a merging aggregator silent in place of the killed one | No refusal, and 30 s behind | 82 ms. None was refused. At most 33 s behind. | missed by 3 s |

The widest graph is 2.4 MB on the link. Over 24 askings, its last byte came after 52 ms at the median, or 86 ms with nothing cached. Inflating it
alone takes this client 62 ms, which overlaps the transfer in the rows above.

| Building and copying | Target | Measured | |
|---|---|---|---|
| The first plan, of 61 summaries, until day graphs serve | 60 s | 126 s | missed |
| Until every step serves | | 293 s | |
| Bytes into all engines: for that day, and then steady | | 10.3 GB, and 413 kB/s | |
| Each engine with that plan | | 1.0 to 1.2 GB of disk. 160 to 230 MB resident when idle, and at most 1.2 GB. | |
| An engine that restarts on an empty disk, until it is ready with the whole day* | 2 minutes, and no new generation | 30 s. It copied 1.1 GB, and asked aggregators for no history. | met |
| Adding the service dashboard, which makes 160 summaries* | | Still staged after 18 minutes, with 71% of its history | unfinished |
| p99 at 50 a second, in the first 5 minutes of that* | Twice the usual | 77 ms. None was refused. | met |

Aggregators' processors limit both rollouts, and their memory reaches 1.9 GiB of its ceiling of 2.1. Since the second did not end,
**the service dashboard's latency has not been measured at this size**.

| Queries that no plan has, on all agents* | Queries | Target | First asking | With 40 agents paused and an aggregator silent, where the target is twice that |
|---|---|---|---|---|
| Instant | 13 | 1 s | 166 to 268 ms | 0.2 to 1.2 s. One took **3.6 s**. |
| Graphs of up to an hour | 18 | 3 s at 40,000 hosts, and 1 s at 2,000 | 258 to 831 ms. Two, of 500 services' histograms, took **1.7 and 2.0 s**. | 0.3 to 2.4 s |
| Graphs of a day | 3 | 15 s | 1.1 to 1.6 s | 1.2 to 2.9 s |
| One host or pod | 2 | 300 ms | 23 to 29 ms | 22 ms for the host |
| Look-ups of labels | 3 | 300 ms | 19 to 144 ms | Not run |
| A refresh of those that ask the agents | 34 | 1 s | 0.15 to 0.92 s. One took **1.5 s**. | 0.2 to 1.9 s. Two took **2.3 and 6.1 s**. |

These are both sets of `terrace-fleet incident`, one query at a time: medians of three askings, and single askings under faults. None was refused.

- **At 3,000 queries a minute with 5% unplanned,** none was refused in 60 s, and planned p99 was 97 ms. The 173 unplanned ones queued: medians were 1.3 s for an instant,
  2.2 s for an hour and 3.2 s for a day, and the slowest took 10.4 s. An agent used 0.8% of a core, at most 2.2% over 5 s, and 17 MiB of private memory.
- **At 25 unplanned queries a second,** during the second rollout, the cluster was overloaded and did not refuse quickly. In 30 s, 536 of 748 got no answer
  within the client's 30 s. So did one of 774 planned queries, whose p99 stayed at 67 ms.

### Method

| Role | Nodes | Virtual machines (AMD EPYC) |
|---|---|---|
| Agents, and their senders | 4,000 | 16 of 8 cores, in regions 20, 30, 50 and 70 ms from the centre |
| Aggregators | 16 | 8 of 4 cores, in the regions |
| Engines | 4 | 4 of 8 cores, central, at 500 Mbit/s |
| Controller | 1 | 1 of 4 cores, central |
| Cortex, as 6 rings of **one copy** | 6 | 6 of 8 cores, central |
| Query driver | 1 | 1 of 8 cores, central, at 500 Mbit/s |

The hosts are thin: `terrace-fleet write --series 80 --even --history 24h30m --seed 6114`. Each has 2 pods of one route in place of 5 of 16, and the 500 services
have equal numbers of pods. So agents do about a twentieth of a full host's work, and summaries by route are small. The tables of the 50 panels keep 10 minutes of history.
A host's `region` label does not follow its machine. Traffic went through tunnels that use the machines' cores, and the machines' speeds differ by up to a factor of two.
A killed aggregator is restarted within seconds, and a silent one stays paused.

Rows with a star ran on commit 538c6f1 with the change of 815be32, and the others on 5c3e289. Release 786a945 was not run at this size: Performance has it at 1,000 hosts.

The 55,458 answers of the loads were judged on their timing and claims, and none was wrong. Values were compared for 62% of the first table's answers at some of their steps, and for 89% at their
newest three; and for 51% of those in the rollout and the 5% mix. The overload's values and those of `incident` were not compared, and the raw store was not audited.
[The journal](../replaced/a-day-at-4000-agents.md) has what limits each row.

## Three sizes

![Latency and cores against the size of the fleet](scale.svg)

| | 1,000 agents | 4,000 | 40,000 |
|---|---|---|---|
| Aggregators and engines | 4 and 2 | 16 and 3 | 160 and 12 |
| p99 at 500 queries a second, on 2 to 8 minutes of data | 5.1 ms | 14 ms | 22 ms |
| p99 with 1% of agents paused and two machines cut off | Not run | 19 ms | 36 ms |
| A rollout, to active | Not run | 62 s | 176 s |
| Agents' cores | 1.1 | 6.9 | 59 |
| Aggregators' cores | 0.26 | 1.5 | 19 |
| Engines' cores | 0.37 | 1.1 | 4.8 |
| Controllers' cores | 0.11 | 0.27 | 0.86 |
| The raw store's cores | 0.4, embedded | 16, Cortex | 129, Cortex |

Cores are means at 500 queries a second. The 4,000 ran as above on 21 machines, at commit d04d54d: all 187,526 answers were right, and 87% had their values compared.
The 1,000 ran on one machine, with the other nodes on two more and no added delay, at commit 3c5fc3d: all 22,458 answers were right, and 99.7% were compared.

## Sizing

| At 40,000 agents | Cores, steady | In a rollout | Memory | In and out, steady | Give each |
|---|---|---|---|---|---|
| Agents | 62 | 117 | 17 MiB each | 0.6 and 4.2 kB/s each | Nothing to speak of |
| Aggregators | 15 | 44 | 1.3 GiB each | 76 and 134 MB/s | 2 GiB and two thirds of a core, for 250 agents |
| Engines | 5 | 12 | 1.6 GiB each | 155 and 102 MB/s | 12 GiB and 8 cores |
| Controllers | 0.9 | 1.5 | 200 MiB each | 0.6 and 0.6 MB/s | 4 cores. The busiest took 1.9. |
| **Terrace, without its agents** | **21** | **57** | **221 GiB** | | |
| **Cortex** | **148** | **144** | **776 GiB** | 290 and 195 MB/s | 8 cores and 32 GiB, three for 3,300 hosts |

Steady is at 500 queries a second, after 33 minutes. Engines' memory and Cortex's were still growing with their history.

- Size engines' memory with `terrace plan check --topology`. It follows the groups, not the hosts. With a day of these panels, the fullest of 12 reserves 3.1 GiB for each generation.
- Give engines fast links to each other and to their clients. That decides the p99 of wide graphs.
- A rollout over a full day of history was not run at this size. **Extrapolated** in step with the history, release 786a945 takes up to three hours on these machines, and the old plan serves meanwhile. [At 4,000 agents](#4000-agents-with-a-day-of-history) it is measured.
