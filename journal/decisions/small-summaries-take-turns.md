# Small summaries take turns, and are never split on agents

## Problem

At fa30e3c4, 500 teams' plan cost an agent 1,129 ms a minute on 125 hosts, and answers were 141 s behind. On 250 hosts it was never built.
The planner added up the working memory of 17,000 summaries as if all were needed at once. To fit, it had agents split summaries of 75 groups into
256 partitions, which they make without sheets or memos.

The first guess was that agents were short of memory. It was the one aggregator. These are its 503 MB of room in a plan for 250 measured hosts:

| Summaries | Number | MB | Why |
|---|---|---|---|
| Of teams' own metrics that no host has | 8,215 | 223 | Each was guessed to be on every agent. |
| Of teams' own metrics, each on a host or two | 7,217 | 144 | Each was charged in every shard, and for four stand-ins. |
| Of shared metrics | 958 | 136 | That is after splitting them into 3,992 partitions. |

## Options

| Option | Outcome |
|---|---|
| A trial: summaries under fixed numbers of groups are charged a sixteenth | Agents fell to 155 ms. But a full plan then has no shared room, so such a summary may be over its cap at its measured size. |
| Keep each summary's whole reservation, and only add them up differently | An aggregator always grants a merge its own bytes, so their sum would pass its room. |
| Charge by the largest call | Calls are by class and by engine, which are known only after the search. Only a bundle must be in one call. |
| Charge only where a summary has data, and let small ones take turns if room is still short | Chosen. |

A summary is small if one pane takes at most a sixteenth of the room, on an agent and for one shard. That follows the budgets, so no number of groups is fixed.
With turns it is charged a quarter, which makes it small enough to be crowded out. The plan then keeps an eighth of the room free, from which any one can borrow all that it needs.
Nothing changes at run time: `pull.InTurns` already asks again for what found no room. A plan with a bundle too large for one call is made without turns.

A metric that no agent has is charged as if one agent had it, and is read for nothing, so its queries share summaries.
That is safe only because [a guess is measured again](../bugs/plans/guessed-plan-was-never-measured.md).

## Result

For those 250 hosts, no summary is split on agents, and the plan takes half of the aggregator's room and a third of an agent's.
[The cost of cells](the-cost-of-cells.md) has the runs, which had both changes.

**A wrong turn.** Once absent metrics cost little, nothing pressed their queries to share. The plan grew from 16,390 summaries to 24,696, twice, for two different reasons:
the doubt about an unknown size, and the price of reading one. An engine pays for each summary in each round.

**The search** failed its comparison with an exhaustive one, on 2 of 400 cases, once the costs had changed. It gained two moves: to gather on a closed summary at a dearer placement, and to trade the placements of two.
