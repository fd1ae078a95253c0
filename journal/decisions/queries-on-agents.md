# Unplanned queries run on the agents

## The problem

In an incident people regroup, change the window and look for the worst hosts, and all of that went to the central store. On 150 hosts, an hour of p99 with a window
that no plan had took 15 s. On 2,000 hosts the store refused half of such queries. Every agent already held two days of its own samples, and had a processor to itself.

The queries to judge by were written first (`fleet.Incident`), with a second set that nothing is tuned on (`fleet.HeldOut`).

## The design, and what else was considered

**A query is a plan of generation 0.** The planner's binder cuts it, and makes up an exact summary wherever it would have looked one up. The evaluator, the merges, stand-ins,
and the engine's kernels are those of planned queries. The alternative was to send PromQL to a Prometheus engine on each agent and merge its results, as Thanos does.
That is a second path with its own failure handling, and that engine is the reason the store is slow. It was not built.

**Any step and start.** A grid is the multiples of its steps, and every tier relies on that to snap and halve spans. Three ways to give it a phase:

1. A phase in the grid. Every user of a span would have to learn of it.
2. Rewriting the input with an `offset`. That is wrong for `time()` and for subqueries, whose steps are aligned to the epoch.
3. A shift in the summary: the pane at T holds the input at T less the shift. Chosen. Only the evaluator and the final read know of it, and an instant is a grid of 1 ms.

**All or nothing.** If some selector cannot be split, the whole query goes to the store. Splitting the rest would read one source from two places, and could show half a write.

**Cut by pane time, not by step.** Each call has all summaries at the same times, so one snapshot serves each step, and a subquery's overlap is not evaluated twice.
That fails where one value joins panes of different times, as with `@`. Such a query is cut by steps, each slice is one call, and nothing of it is kept.

**Joins on `instance`.** They stay within a source only where `instance` names it. The rosters cannot say whether the selected series have `host` too, so the join is tried on the agents,
and done on the engine if a pane comes back undecided. The engine remembers that. Without the second try, `topk(5, sum by (instance) (...))` would always have gone to the store.

**`count_values` and `limitk` needed no new kind.** Counts of each agent's values add up, and k of each agent's k series will do. `stddev` did: sums of squares about zero lose every digit
of the deviation of timestamps, so panes hold the count, the mean and the squares about the mean.

## What it gains

150 hosts of 1,500 series, 85 minutes, one machine of 32 cores under a load of 50 to 100, loopback. Three first askings from the agents, and one from release 786a945's embedded store.

| | Store | Agents |
|---|---|---|
| Tuned set: median, slowest | 913 ms, 14,944 ms | 53 ms, 189 ms |
| Held out: median, slowest | 180 ms, 8,434 ms | 19 ms, 196 ms |
| Processor time of all nodes for one pass, tuned and held out | 44 s, 16 s | 7 s, 5 s |
| Queries that got slower, by up to 32 ms | | 4 of 17, and 4 of 15 |

The figure for the agents' processor time averages three first askings and a refresh. The slower queries read one or a few series of each host. The store needs 4 to 180 ms for those at this size,
and a fan-out costs 10 ms at least. Sending them to the store by a remembered cost was not done: the store's time grows with the fleet, and an answer's `via` would change between refreshes.
Only selectors that name one host, instance or pod go there.

## Refreshes

Keeping panes is easy, and having no lag is not: the engine must hear of every write acknowledged before the request. So it asks all shards for their changes, while it asks for the new steps.
The last minute of the old steps counts as new, since samples that are on time still change it; otherwise every refresh would take a second round trip.

An hour of p99 went from 189 ms to 80 ms, and a day's on four agents from 95 ms to 57 ms. Asking for changes takes about 45 ms with 150 agents, so a cheap graph refreshes more slowly than
it first ran: 54 ms against 36. That was left, as it spares the agents and is far within the second allowed.

Panes from only a service's agents are not kept. A late host could be missing from the list when its times are evaluated again, and those panes would then pass for good.

## An agent's share

A steady rate with a small burst was the scheduler's existing meter. It owes at most 10 s, so it cannot give a day's graph seconds at once and still hold a minute to 5%. A sliding minute can.
It counts the thread's own processor time, because on a busy host elapsed time is mostly waiting.

| Four clients asking for day graphs without a pause, four agents | Worst minute | Peak memory |
|---|---|---|
| Spans of 361 steps; only evaluations counted; stop at 90% | about 6.5% | 63 MiB |
| Spans of 241; each call counted too, even one that waits; stop at 80% | 4.5 to 5.0% | 38 MiB |

A spent agent could wait or refuse. If it waits, stand-ins take over, which is right for one busy agent and would move a whole fleet's work onto the store. If it refuses, one busy agent sends every query to
the store. So it waits 5 s, which is longer than an aggregator waits for a few agents and shorter than it waits for hundreds, and then refuses.

## What went wrong

- **Inputs used to be trusted.** An operator wrote them. The test of memory ceilings sent `label_replace` with a value of 60 kB over 30,000 series, which killed the agent, and then the aggregator that stood in for it.
  The estimate that guarded the engine now guards the evaluator, and stand-ins for queries are charged to their node. Parsed text is capped too, and an evaluation is stopped when the allowance ends.
- **Strays were looked for only while a plan was installed.** With none, a source written straight to the store would have been missing from the agents' answers for good. The controller now always looks.
- **Nothing bounded the calls of one engine.** With a summary away, 600 queries at once all went to the agents. They now take turns, as they did at the store.
- **The estimate sees one step.** Series that come and go, and `count_values`, are far wider over a range. The engine therefore also stops once the groups that have arrived are too many.
  A hopeless `count_values` over 360,000 values still took 23 s to be refused before that, in halving at three tiers.

## What could not be deleted

The engine no longer remembers the store's refusals, which served the refreshes of unplanned panels. Pacing of reads on Cortex, and the early sizing of a read on the embedded store, stay.
A week's graph, `source=store`, and every query while the aggregators are away still reach the store, and nothing else protects its writes from those.
