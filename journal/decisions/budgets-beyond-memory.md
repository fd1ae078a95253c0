# Budgets beyond memory, and choosing partitions

**Problem.** The planner budgeted memory alone. It admitted 250,000 groups on one agent in 64 parts, each of which read the whole input, and the plan was not ready after
8 minutes. It admitted graphs that no engine could read. And once history moved to disk, memory no longer bounded anything that matters.

## What is budgeted

The search already priced overflow and raised that price until the plan fitted. Overflow is now summed over four resources on three tiers, and over reads that would
take more than 10 s. Once more partitions cost more, one of 333 small cases came out 13% above an exhaustive search: a roll-up had the room that would have let the finer summary be split less.
A move that lowers a placement and gathers demands together brought the worst to 1.9%.

A quarter of the cores and of the link is a judgement, not a measurement: two generations run during a rollout, and history needs the rest. Nodes report their cores. They
cannot know their link, so that is a flag with a default of 1 Gbit/s.

| For the default fleet | Before | Now |
|---|---|---|
| A pooled p99 of 500 services | Refused | 5.7 GiB of disk, whole |
| Three top-20 panels, a count and the 20 worst classic p99s, over 250,000 pairs | Refused | Admitted; 52 of 205 GiB on the fullest engine, with every group stored |
| A service dashboard with three variables | 16 from summaries, 23 mixed, 1 raw | 38 from summaries, 2 with agents; 73 of 205 GiB |

These are predictions, with 500 pairs on each agent. What binds first on the dashboard is the aggregators' memory, and then their links, at 20 of 30 MiB/s.

## Partitions

| Option | Why not |
|---|---|
| Split everything alike | A read across engines lags a round more, and each partition costs a block from each region in each round. |
| Make the number of partitions another dimension of the search | Five times the placements, for a choice that depends on one summary alone. |
| Choose it inside the cost of one summary | Chosen. Only a split by the agents, which trades their memory for their time, stays in the search. |

Which label to hash needs to know how many values each has. A HyperLogLog for each label of 2,000 candidates from each shard was too much to send, so agents send the 16
lowest hashes, which is right to about a quarter. Without any, `sum by (code, customer)` would have been split by its three codes.

## What went wrong

- **A refusal blamed the agents for a full disk.** Under pressure any relief wins, so the search moved a sketch up a tier to save a few bytes elsewhere, and the report gave that
  as the cause. A refused plan's summaries now move back down unless that makes the overflow 5% worse.
- **Passing over a series is not free.** It was guessed at 0.1 µs, and four summaries of 250,000 groups on one agent were admitted at a predicted 0.32 cores. They kept up, but took 0.8, and five minutes of
  history took from 147 to 266 s to build. Each call for four partitions merges and reads the labels of every series, at about 0.8 µs. With that figure no number of partitions fits both the agent's memory and its cores, and the plan is refused.
- **Splitting on the agents became cheap.** With the rescans priced lower, summaries of 100 series were split to save a few kilobytes. It is now never chosen for cost, like a higher tier.
- **Sums over the worst node priced the fleet.** Cost multiplied the worst agent by 40,000, so storing 32 of 500 services looked as dear as storing all. Budgets use the worst node and cost the mean one.
- **"Scattered" from a guess.** A plan made on two shards concluded that merging in the region saves nothing, and would have kept that as the fleet grew. It now needs known sizes,
  three shards and 1,000 groups.
- **Metrics that do not exist filled the budgets.** On 15,000 pods a rule file was refused for 19 GiB of an agent's disk, for a recorded metric that nothing had written. A summary for which agents
  found no series can now shrink to nothing, and on a cluster that has other data it is the first to give way.
- **Summaries by pod were mandatory** wherever kube-state-metrics put 15,000 pods on one source. They may now go to raw, like other summaries that reduce nothing.

With both mended, six public Kubernetes files fit together on 15,000 generated pods (356,000 series, five agents) and two engines with 512 GiB of disk each: 84 of 205 GiB.

Advice tries four kinds of change and bisects each, so refusing 1,000 panels went from 4.8 s to 6.4 to 8.6 s.

## Not done

Cores and traffic are estimates, and status does not show their real figures for each summary. How long a plan's history takes to build is priced, but no budget limits it.
An agent with 500,000 series took 10 s to measure them, and on a busy machine over the 15 s allowed. The plan is then made from assumed sizes, with a note.
On a running cluster the further scans are charged only for measured series, since a declared size is often a ceiling far above them. So that same plan, declared on an empty cluster, is still admitted.
