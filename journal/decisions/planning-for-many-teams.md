# Planning for 500 teams

## Problem

200 teams with 12 panels of their own metrics were refused with "leave some out". Four limits counted things: queries, forms,
tokens and candidate summaries. Behind them lay the real one: every summary is set aside on every agent, and sent to it.

`planning/teams` makes the load: 500 teams of 40 panels, half on 8 shared metrics with `service="teamN"`, and half on 4 to 8
metrics of their own. Half filter on `$region`, half of the windows are `$__rate_interval`, and a tenth of the dashboards open at 7 days.
With the limits lifted, 50 teams took 2,357 summaries and 6 MB of an agent's 12 MiB. So 500 cannot all be stored as they ask.

## What was tried

All runs are `BenchmarkTeams/500`, for the default fleet, one run each, on a 32-core Xeon with a load of 30 to 200. "Measured" sizes are worked out from the teams' hosts and labels.

| Each adds to the last | Assumed sizes: seconds; summary, agents, mixed, raw | Measured sizes |
|---|---|---|
| Search to the end, and then leave whole small queries out | 32; 8,844, 8,989, 1,898, 269 | 26; 8,641, 9,432, 1,129, 798 |
| Leave them out as soon as the pressure is worth it; count a gap once for each copy; cheaper updates of agents' disk | 21; 17,364, 1,131, 1,021, 484 | 17; 17,222, 1,021, 788, 969 |
| End a descent when under 5% of demands move; at most 16,000 summaries | 13; 17,416, 1,093, 1,003, 488 | 11; 17,090, 1,145, 795, 970 |

The changes within a row were not timed apart. The first row was a wrong guess: leaving a query out looked like a last resort. At infinite
pressure the search first gave up everything else, so the shared summaries, which serve 10,000 panels, became requests to agents
to make room for single teams' panels. Leaving a query out is now one more move with a price.

A raw option on every demand was not built. A query with four windows and two operands would keep some of its summaries and still be raw.

A large query is never crowded out, and never crowds others out of more than half a budget. Otherwise one team's mistake would send
everyone else to raw without a refusal. An earlier rule left out a query for an overflow of a few bytes, which a smaller guess would have mended.
So the pressure must pay for the loss on the overflow that there is, and not only on the query's size.

`terrace plan check`, in processor-seconds, with reading the files. The last column is from before the third row above, unless marked.

| Input | 8b12857 | Before this work | After |
|---|---|---|---|
| 1 team | 0.11 | 0.12 | 0.12 |
| 21 public files | 2.2 | 3.7 | 3.9 |
| 50 teams | 2.9 | 2.3 | 2.9, with their saved weeks |
| 200 teams of 12 panels, all on their own metrics | refused | refused | 12.5; all from summaries |
| 500 such teams | refused | refused | 23 (after); 4,798 of 6,000 |
| 500 teams of 40 | refused | refused | 24 (after), and 735 MiB |

A refusal plans again for each change that it offers. For 500 teams and one huge query that took 185 s. Changes are now tried on the culprits alone first, and it takes 56 s.

## What nodes really use

The 20,000 queries were installed on 2 agents, 1 aggregator and 2 engines, with next to no series. That took 43 s, and gave 15,856 summaries.
After 100 s, 14% of the history was built. The run was ended there.

| | Summary memory | The process |
|---|---|---|
| Agent | 6 MiB of 48 | 70 to 90 MiB, from 8 at rest |
| Aggregator | 498 MiB of 2 GiB | Up to 1.9 GiB, under a ceiling of 2.1 |
| Engine | 96 MiB | Up to 1.6 GiB |
| Leading controller | | 989 MiB at the install, and then 0.6 cores while the history was built |

Budgets held. But an agent needs about 4 KiB for each summary outside its budget, so a plan now has at most 16,000 however large the budgets are.

## What the runtime must do for each saving

The planner takes none of these yet. On the default fleet, an agent's memory and an aggregator's cores both bind at about 12,000 summaries.

| Saving | The runtime must | The planner can then |
|---|---|---|
| An agent pays only for its own metrics | Send an agent only the summaries whose `Metrics` meet its sources' (nil means all), compile only those, and set aside `Reserved[Agent]` only for those, in its veto too. A host that gains a metric and has no room must decline, and get a stand-in. | Sum memory, cores and disk over one agent's summaries. |
| The same, safely | Measure which sets of metrics agents have. `summary.Size` gives the worst agent of each summary apart, and a sum of those is what is charged today. | Keep one total for each distinct set, and take the worst. |
| An aggregator pays only for contributors | Ask no agent for a summary that it lacks, and set nothing aside for a shard without it. Measure how many agents and shards have each. | Charge `paneCPU` and a block's 32 bytes for those, and not for 250 agents a shard. That term is most of the aggregators' cores here. |
| Stand-ins | Evaluate only the summaries of the source that they stand in for. | Charge four times the worst agent, and not four times all summaries. |
| An empty summary | Keep and pull a run of empty panes as one span. An empty Increase summary takes 156 KiB of an engine today. | Drop `ResidentBytes` for the guess `absent`. |
| More summaries | Hand out a plan in pieces, and report on summaries only when asked. The plan is 6.4 MB of JSON, and its report 28 MB. | Raise `mostSummaries`. |

[A later entry](summaries-follow-metrics.md) says which of these were built, and what they gained.
