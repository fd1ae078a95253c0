# Unplanned queries stay on the store

The hidden flag that this entry describes has been deleted: see [query-in-three-parts.md](query-in-three-parts.md).

## The problem

[Queries on agents](queries-on-agents.md) can evaluate any query on the agents' own samples. On 150 hosts that took the median of 17 incident
queries from 913 ms to 53 ms. The question was whether it should be the way that every unplanned query runs.

## What was measured

In one workload the query rate triples during a rollout, with queries that the serving plan lacks. No answer was wrong in any run.
The machine had 32 cores and other work, so its load average is given.

| Unplanned queries go to | Timed out, of 19,586 | Right within 300 ms | Agents' + aggregators' processor, s | Load |
|---|---|---|---|---|
| All agents (e16e3ca) | 5,036 | 0.58 | 224 + 328 | about 150 |
| All agents (e16e3ca) | 3,158 | 0.76 | 301 + 360 | 81 |
| All agents (merged onto 8b12857) | 0 | 0.98 | 109 + 92 | 73 |
| All agents (merged onto 8b12857) | 0 | 0.997 | 116 + 105 | 39 |
| The store (8b12857) | 0 | 0.98 | 20 + 10 | 153 |
| The store (merged onto 8b12857) | 0 | 0.99 | 23 + 14 | 118 |

Nothing in the merge explains why its runs on all agents passed, so that is put down to the lower load.
With 30 agents and 50 small graphs a second, all agents took 230 to 328 s of processor, with a p90 of 0.24 to 6.5 s. The store took 58 s, with a p90 of 8 ms.

The cause, by reading `role/agent/allowance.go`: a query costs every agent at least 0.7 ms, however little it reads there, and an agent gives queries 2.4 s a minute.
So a fleet of any size serves at most 57 queries a second. Past that, calls wait for 5 s and aggregators start stand-ins, which moves the overload to two more tiers.

There is also a wrong answer. A write straight to the store was missing from the agents' exact answer for 22 s, with `as_of` after the write.

## The choice

The store answers unplanned queries. The path through all agents is kept and tested behind the hidden engine flag `--query-all-agents`.
It should be turned on once each query is routed by its cost, work is admitted only if it can end in time, and agents learn of every write.
A breaker in the engine would end the collapse, but not the cost or the wrong answer, so none was built.

The switch also covers resolving single groups of a sketch near a threshold. That asks all agents too, and gives one step some series from raw and some from summaries.

## Which requests may lag

A plan may serve a query by asking only the agents that hold its series. A summary says which those are, so the answer has that summary's lag, though it says `raw`.
At first an engine took that way for any query that such a summary fitted. An unplanned `max(x{service="s"})` was then evaluated 20 s early, and gave 1 for 10.

| Option | Outcome |
|---|---|
| Exempt rulers only | Tried. Every other unplanned query still lagged. |
| Remove the lag, by also asking each agent that has written since the summary's `as_of` | Not built: in a live fleet that is every agent. |
| List in the plan the queries that it serves by agents, and match requests with them | Chosen |

Requests are matched by structure, as they are for error targets. A request may add matchers only on the query's filter labels. A number or a duration may differ only where the
query's own forms differ, as they do for `$__rate_interval`. A request that matches nothing goes to the store, so a miss costs time and never a right answer.

## What the merge had bypassed

The path through agents was written before several of 8b12857's fixes, and merged without a conflict. Reading it against them found these. Each has a test that fails without its fix.

| Invariant | How it was broken |
|---|---|
| Refreshes do not go back in time | One that agents served, with a lag, could follow one from the store. |
| Nothing is kept from before a loss of the store | The panes kept for a refresh belonged to no generation, so the rebuild did not reach them. |
| No value joins summaries with raw | `scalar`, `absent` and rankings could join resolved groups with sketches. |
| A read that is known to be too costly is refused before it queues | The check had been dropped. |

One suspicion was wrong. An aggregator takes the lack of a marker as proof that a silent agent has not written, and seemed not to ask whether the store had lost writes.
But the store's client refuses reads of markers, like any others, while a loss is open.

Queries have since been [moved to the raw nodes, and routed by cost](queries-on-raw-nodes.md).
