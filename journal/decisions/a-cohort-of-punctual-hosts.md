# A large plan keeps one sum of a shard's punctual hosts

Each figure is of one run, on four cores of a busy machine. *ms* is an agent's processor time in a minute.

## Problem

On 125 hosts, 500 teams' plan [sat at 1% of its history](the-cost-of-cells.md). The guess was that history in swaths overflowed the aggregator's cache. There were three causes, and that was none of them.

**1. Late hosts.** One host in a hundred is a minute or two late. Each of its writes touches about eight panes, which its shard merges again from all its hosts' cached panes.
Those did not fit the cache of 320 MiB, so every agent evaluated them again. With 48 hosts, 10 teams and the service dashboard:

| | Aggregator, cores | Engines | Agent, ms |
|---|---|---|---|
| No late host | 0.12 | 0.21 | 135 |
| Late hosts in three shards of four | 0.38 | 0.46 | 355 |
| The planner's estimate | 0.12 | 0.15 | 102 |

The cache counted each block's keys, although blocks share them. A key takes about 100 bytes and its value 8. But even counted truly, 250 agents with 900 summaries have over 1 GiB in two minutes, by arithmetic.

**2. The load tool installed the service dashboard twice,** the first time before any data. That generation was planned on guesses, and could become active while it was empty.
It was then too heavy for the cores, its live panes were late, and its successor was held back for their sake. The tool now installs it once. **The weakness is open:** the successor waits up to five minutes, and then competes at a lower priority.

**3. Four cores.** While the plan builds, agents take 1.4 of them, the aggregator 1.3 and the engines 1.0. Progress reads 2% after 75 s, and 30% a minute later.

## Options

| Option | Verdict |
|---|---|
| Count each list of keys once | Kept. It is not enough for 250 agents. |
| Cohorts of 64, which a host leaves at its first late write | An earlier trial. One slow moment of the store would dissolve them all for 15 minutes. |
| **One cohort for the shard, which a host leaves at its third late write in a row** | **Chosen.** A host that is late once has the others evaluate a pane or two again. A new cohort has them evaluate the last minutes once. |
| Cohorts for every plan | The trial found no gain for the 50 panels, whose panes fit. So they began at 256 summaries in a shard. [Measured again](room-for-garbage.md), they halve an aggregator, and every plan now has them. |
| Repair live panes less often | Argued. It would halve the work, and put answers over 30 s behind. |

## Each change's own gain

| Change | Before | After |
|---|---|---|
| The cohort, with keys counted once. They were not timed apart. | 355 ms | 215 ms |
| An agent's round begins at the first wanted pane. It began just after the pane before, so a summary with steps of two minutes had all others evaluated for two minutes. Three agents of each kind ran side by side. | 186 to 202 ms | 135 to 150 ms |
| The same in a loop over one host's evaluations, with the fleet's plan | 47 and 55 ms | 42 and 43 ms |

A log of the calls showed that punctual agents are now asked for older panes of about 10 summaries in 200. **The aggregator gained nothing that shows:** 0.32 and 0.48 cores, against 0.38.
A third of its time goes into hashing and sorting keys, for the shard and again for the region, and a sixth into compressing replies.
One window of 30 s gave 457 ms with the cohort. It followed an install, whose guessed sizes are measured again, and was not traced.

With all of that, the 125 hosts' plan built in 305 s. Beside an edit every 30 s, all 5,450 answers were right. The simulation passed 40 seeds with cohorts for every plan.

## On 250 hosts

Three seeds ran on 32 cores at a541afde, which has the cohort and lacks the change to an agent's round. They had 12 engines, 4 aggregators, one region and 50 queries a second.
One owner installed all dashboards, and a team added a panel every 20 s. Agents were paused, and an aggregator was killed.

| | Seeds | Target |
|---|---|---|
| Built | 211, 95 and 113 s | Met |
| Answers | All 17,985 right | |
| p99 | 75, 106 and 86 ms | 100: missed in one |
| Behind, at p99 | 19 to 20 s | 30: met |
| An edit is served | 2 to 3 s, but 10, 13 and 14 s for the second of each run | 10: missed for those |
| An agent, beside the edits | 383, 373 and 432 ms | 80: missed |
| A controller | At most 403 MiB | 1 GiB: met |

The slow edits were near the faults, and are not traced. On 40 hosts, the edit just after a kill took 5.3 s. **In the third run one engine reached 11 GiB, and the others 2.2. That is not traced either.**

## The planner's price

It now charges four more merges for each pane that is likely to have a late host, in the shard and in the region. That is fitted to the first table.
Engines are not charged, although their time doubled in that table. The charge applies only where agents have said which metrics they have, as on any running cluster.
Without that condition two tests failed. One agent's 250,000 groups were charged in every shard. And the widest services were asked for in place of being stored, **which a running cluster may now choose too.**

The sizes of 600 model hosts were measured, and scaled to 40,000. For 160 aggregators:

| Cores of an aggregator | Late hosts priced | Estimated cores | Queries that ask agents |
|---|---|---|---|
| 4 | No | 0.62 | 3 |
| 4 | Yes | 0.78 | 7 |
| 2 | Yes | 0.40 | 419 |

The service dashboard is two thirds of the first row. An aggregator takes its cores from `GOMAXPROCS`, so several on one machine must each be told their share.

## What stands in the way of 80 ms

Evaluating alone takes 43 ms with warm caches, in a flat profile. The 50 panels' agent takes about 60, most of it to receive and forward samples.
So the target needs summaries that nobody views to rest, which is not built. A day of thinned history costs an agent 4.2 core-seconds.
