# Where the fleet's time goes

These are the phases of [the two runs on the whole fleet](fleet-run-of-0.5.md), one run each, on 710 cores. The first had 40,000 agents and a day of history. The second had 39,166 and 65 minutes.
Agents had 384 cores, or under 1% of a core each. Aggregators had 128, raw nodes 96 and engines 48.

| Phase | Took | Limit | Half | 90% | Last | Of | Why the last were last |
|---|---|---|---|---|---|---|---|
| Loading a day | 565 s | 300 s | 503 | 527 | 565 | Machines of agents | Slower machines: the last two lost 23 and 25% of their time to their hosts, and the mean 5%. |
| A day's first pass, 62 of 64 summaries | 860 s | 170 s | 670 | 809 | 811 | Engines, at 90% of their bytes | Waiting for a quarter of the aggregators, which had all the merging |
| The other two, and activation | **Not in 1,100 s** | | | | | | One engine's room for a merge, and late hosts |
| An hour's first pass | 123 s | 15 s | 72 | 84 | 104 | Agents | All waited for the same few aggregators of one region. |
| | | | 94 | 114 | 115 | Aggregators | More work: the merging of regions comes last. |
| An hour's every step | 305 s | 50 s | 301 | 302 | 303 | Aggregators and engines | No tail, since each swath waits for all shards. Progress stood still for 110 s while roots failed on one overloaded machine. |

| Requests, on the hour's plan | Typical | Slowest 1% | Limit |
|---|---|---|---|
| Dashboards, under the usual faults | 8.7 ms | 40 ms | 2 ms, the least round trip between two machines |
| Dashboards at 2,500 a second | 6.1 ms | 32 ms | The same |
| Dashboards with a region cut off | 24 ms, mostly stale | 291 ms | The same |
| Writes | 150 ms | 1.8 s, with 1% of agents paused | 20 to 70 ms to the store, and one write to the bucket |

## What the machines did

Shares are of all of a role's processor time, up to about the phase's 90%. *Kernel* includes sending, since traffic goes through tunnels. Waiting for disks was at most 1% everywhere.

| Phase | Machines of | Computing | Kernel | Stolen | Idle | Least idle machine | MiB/s in, out |
|---|---|---|---|---|---|---|---|
| Loading a day | Agents | 17% | 17% | 5% | 60% | 34% | 0.3, 4.9 |
| | Raw nodes | 41% | 20% | 5% | 34% | 20% | 15, 42 |
| | Ceph | 7% | 18% | 5% | 69% | 32% | 33, 0.2 |
| A day's first pass | Agents | 32% | 19% | 4% | 44% | 31% | 0.5, 9.9 |
| | Aggregators | 29% | 26% | 6% | 39% | 14% | 22, 7.7 |
| | Engines | 4% | 4% | 3% | 88% | 76% | 1.1, 0.3 |
| An hour's first pass | Agents | 24% | 12% | 6% | 57% | 14% | 0.8, 5.7 |
| | Aggregators | 27% | 21% | 6% | 46% | 23% | 12, 4.5 |
| An hour's second pass | Agents | 19% | 11% | 5% | 65% | 23% | 0.4, 11 |
| | Aggregators | 31% | 22% | 9% | 39% | 5% | 22, 7.2 |
| Dashboards | Agents | 15% | 9% | 5% | 71% | 45% | 0.3, 2.9 |
| | Aggregators | 16% | 13% | 5% | 66% | 36% | 5.1, 1.8 |
| | Raw nodes | 18% | 12% | 3% | 67% | 54% | 1.4, 7.4 |
| | Engines | 4% | 4% | 2% | 90% | 87% | 0.9, 0.4 |

What the idle ones waited for, by the aggregators' own counters. Waits overlap, so their sums compare only with each other.

| Thousands of seconds, over all aggregators | Agents' replies | A turn to call | A turn to merge | Room for a reply | Merging itself |
|---|---|---|---|---|---|
| A day's first pass | 3,803 | 534 | 876 | 439 | 18 |
| An hour's first pass | 174 | 77 | 43 | 36 in both passes | 2.4 |
| An hour's second pass | 180 | 172 | 484 | | 12 |

In the day's pass the median aggregator waited 1,800 s for turns to merge, and the busiest 72,000. Engines' links were in use for 9 s at the median, and 31 at most.

## What stands in the way

**No role was busy on average, and each phase took 2 to 8 times its limit.** So the fleet mostly waits. A swath ends with its slowest shard and merger, only three of a strand are under way,
and some machine is always nearly full, by more work or by a busy host. The next gain is in that coordination, and not in less work for agents, which was our guess.
Loading is the exception: it is within twice its limit, and senders waited for acknowledgements.

## Method

Each machine wrote its processor, network and disk counters from `/proc` every 2 s, and its nodes' `terrace_scheduler_*` and `terrace_pull_*` metrics every 6. Each node's metrics were also read once after a phase, for the time of its last turn.
A few machines' files are missing, so agents are 46 machines of 48.

A limit is the work that today's code does, spread evenly over the cores of the role that it fills first. It is no floor for better code.

- **Loading:** raw nodes were 61% busy for 500 s.
- **A day's first pass:** an agent took about 1.3 core-s for it in the rehearsal, and writes and tunnels leave agents about 307 cores.
- **The hour's passes:** aggregators used 6,100 core-s more than at rest, over 128 cores. The first pass had a sixth of the merging and a third of the calls, and we take the larger share.
- **A floor:** only to decode its day takes an agent 0.39 core-s, by an earlier profile. That would be 50 s here.
