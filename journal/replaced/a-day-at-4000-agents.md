**Replaced.** This entry is about a mechanism that is gone. Its subject: runs on the earlier stores and catalog.

# A day of history at 4,000 agents

Partitions, tiles on disk, the merge in the region, copies between engines and queries on the agents had each been measured on one machine.
This was their first run together between machines. [Another entry](../measurements/earlier-fleet-figures.md#4000-agents-with-a-day-of-history) has the figures and the layout.

## Loading the day

A day of 4,000 thin hosts is 2.3 billion samples. One embedded store would have needed over 20 minutes, by its rate at 1,000 hosts, and it cannot be a ring.
Six rings of one Cortex each took 8 minutes: 6.8 million samples a second at first, and under 4 million later. The delays between regions were added only afterwards,
since each sender has 16 requests under way.

## The second pass began too early

Day graphs took 126 s, against 60 s at 1,000 hosts with the same aggregator cores for each host. The engines' counters showed one cause:
by activation, 2.2 GB of the finer steps had come in beside 1.9 GB of the coarse ones, and most aggregators' machines were at about 80% of their cores.
The second pass waited for the first only for 3 s after a batch had landed. A batch from 32 shards takes longer, so the first pass always looked stalled.

815be32 waits for 3 s and twice the last batch's time, unless agents themselves are slow over that batch. An engine that has finished its own first pass waits as long.

| | First pass | Second pass meanwhile |
|---|---|---|
| Before, 61 summaries, at activation | 1.9 GB | 2.2 GB |
| After, 160 summaries, at 9 minutes | 7.9 GB | 0.3 GB |
| The same at 16 minutes, still staged | 10.3 GB | 2.8 GB |

The plans differ, so **what the change gains in time was not measured**. The last row shows what it leaves: two engines had finished their first pass, and their second took
the aggregators from the two that had not. Only the controller knows that another engine is still at its first pass, so it should say when the second begins.

## The service dashboard did not finish building

The planner stored 99 of the 104 queries and left 5 to the agents. It predicted 5.8 GiB of disk on the fullest engine and admitted the plan, and it says nothing of how long a build takes.
Thin hosts work against it here: with one route and two pods a host, summaries by pod and route fit, so they are stored.

The rollout logged no error and kept moving: 13% after 2 minutes, 51% after 9 and 71% after 18. Engines took in 1 to 6 MB/s each of the 24 allowed. One machine of aggregators stayed at
3.0 to 3.6 of its 4 cores while others used 1.5 to 3, and a batch ends with its slowest shard. A profile of 5 s there had no single cause:
merging 21%, garbage collection 19%, and decoding replies 10%.

What to try, in order: carry over the summaries that a new plan leaves unchanged, which were 37 of the first plan's 61; hold the second pass as above; give aggregators more than two cores;
and count the time to build in the choice between storing and asking.

## Queries on the agents

One at a time they are quick, and the tiers' own times are small. An hour of p99 for 500 services took 2.0 s, of which the slowest region took 0.5 s and the engine 0.1 s. The rest is
probably four regions' panes on the engine's link, which was not tested.

They do not share a cluster well. At 2.9 a second their median rose from 0.2 to 1.3 s for an instant query. Aggregators used 1.7 to 2.5 of each machine's 4 cores, and agents under 3 of 8.
Queries waited on aggregators for calls and for the processor. With no agent paused, 78 of the 173 read the store, most likely through stand-ins for agents that were only slow.

At 25 a second, which happened because the service dashboard was asked before its plan was active, most requests timed out. An engine lets 16 calls to all agents run and queues the
rest, without asking whether they can end in time. Planned queries kept their speed. A quick refusal is still to be built.

## A wrong guess

After all agents restarted, three stayed late for minutes while their machines were healthy. That looked like a stuck round. The one that was inspected had been in a gap between scrapes,
and an agent that has been silent for a minute and writes nothing is [called every 5 minutes](retired-hosts.md).
