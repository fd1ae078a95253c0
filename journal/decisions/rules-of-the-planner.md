# The planner's rules of thumb

[Planning](../../docs/concepts/planning.md) teaches the model. These are the thresholds behind it, and their reasons, as of plan version 5. The code has the last word.

## Placement

| Tier | Work | Memory that a summary reserves |
|---|---|---|
| Agent | Evaluates the input, pre-adds its own series, and folds sketches. | One pane |
| Aggregator | Merges a shard. Folds the sketches that agents have no room for. | One pane for each of its shards and a failed neighbour's, four stand-ins, the partitions that it folds, and its agents' blocks if they are large |
| Engine | Merges the shards, keeps the history, and does what does not merge. | The last five minutes of panes, their keys, and one pane being merged. The rest is on disk. |

A sketch runs on the lowest tier with room. When it moves up, agents send plain values, and each partition
is gathered from all shards and folded by one aggregator, or failing that by an engine.

### Partitions

A summary stays whole unless splitting it pays. It is then [split](../../docs/concepts/cluster.md#engines) into 4, 16, 64 or 256 partitions, the fewest that do.

| It is split if | Split by |
|---|---|
| One agent's pane, or one shard's, has no room | The agents |
| It would take over a quarter of an engine's room, or of a merging aggregator's link, and there are other engines to take some | The shard's aggregator |
| One pane takes over a 48th of an engine's memory to merge | The same |
| Reading all its groups from several engines would save over 0.1 s | The same |
| It has 100,000 groups, so that a request for one need not look through all | The same |

The label that is hashed needs four values for each partition, or 256 in all, and a sketch must keep it in every query. Among such labels:

1. One that requests filter on comes first, since they then read a single partition.
2. Then the one with the most values. The first in the alphabet counts twice: agents keep series in that order, so a scan leaps over its other partitions.

Values are measured, or taken from the topology file. With neither, a label that names what a host runs, such as `service`, is taken to have the most.
With no such label a summary is pulled in partitions and held whole. The buckets of a histogram then stay in one partition, if there are at least 16 histograms for each.

### Copies on engines

A summary is on two engines, of different machines and then of different regions, if such engines have room. Engines are on one
machine if their `--advertise` URLs have the same host, or if they run on one Linux kernel, as containers do. The summaries that one expression reads make a
[bundle](../../docs/design.md#a-late-sample), which stays on one pair unless no engine can hold it. The other summaries
of its query, and then the partitions of one metric, join it where there is room. Each copy pulls every shard's panes, so there are further copies only of small
summaries, and only while engines times shards is at most 32. Draining engines get none.
A plan is admitted only if it [survives the loss of an engine](../../docs/concepts/cluster.md#engines).

## Choices

| Choice | Rule |
|---|---|
| Sharing | Equal fragments share a summary. A finer summary serves coarser queries when that is cheaper than a roll-up, counting the time to scan it. One of unknown size is shared only to make a plan fit. |
| Filters | A query's filter labels are kept as group labels. Requests without filters get a roll-up when it pays. |
| Grid | The union of the steps in use. The default is 15s and 20s. [Long ranges](#long-ranges) at coarse steps get a summary of their own. |
| Instant requests | With steps of 1m or more, a grid of 30s is added: for the whole history if that is cheaper, and otherwise in a second summary that keeps ten minutes. From 100,000 groups it is the second if that fits. |
| History | The longest in use (default 24h), plus up to an hour for starts that are aligned down to their step, plus offsets and pooled windows. |
| Sketch resolution | The coarsest whose bound is within 60% of the target, shared among the query's sketches. 1% gives 0.54%. |
| Top-k | Exact. Over series, each node keeps k of them. Over groups, an engine ranks the groups' summary, or its [leaders](#leaders) if that is large. |
| Long windows | Exact panes, or Increase bounds where those are much cheaper. `$__range` gets both. Bounds that were planned before their data came are measured again, and get wider panes if it is scraped once a minute. |

### Copies

Queries that differ only in the values of their matchers are planned as one, so 500 teams' copies of a dashboard need the summaries of one.

| The matcher has | The shared summary |
|---|---|
| Up to 32 plain values | Selects just those, and keeps the label. |
| More, or over 8 patterns | Leaves the matcher out, and keeps the label. Another team's copy then needs no new generation. |
| Up to 8 patterns, or a label that the expression rewrites | None: each has its own. |

### Long ranges

A summary has one grid for all its history. So more than a day at steps over 30s is kept in a summary of its own, unless one for all ranges costs less.

| Range | It is planned | Otherwise |
|---|---|---|
| A query file's `history` | Always | The plan is refused. |
| The one that a dashboard or a panel is saved with, up to 90 days | As far back as the raw store keeps the samples, if there is room | The query is `mixed`. |
| A dashboard's graphs of the last 7 and 30 days | In spare room, weeks first. The query's notes say so. | They are raw. The query does not declare them, so it is still `summary`. |

A 30-day graph of a 30-day window needs 61 days of samples. With the default retention of 35 days, only its last 4 days come from summaries.

Every install builds its history again, so spare room is narrow. The query's series must have been measured, so an empty cluster and an offline check have none.
No budget may be more than half full. All spare ranges together may read a billion samples, into 1,000 summaries. Files with over 2,000 dashboard queries get none, and nor does a query with `$__range`.

### Storing or asking

If every selector of a query filters on one label with `=` or `=~`, as with a dashboard's `$service`, the plan need not store what those requests read. It can keep
a small summary of which sources have had each value, and engines then ask only those sources' agents. The planner chooses by cost, for each window of each query:

| Choice | Usually taken when |
|---|---|
| Store every value | The summary takes little of the cluster. |
| Store the values that over 500 sources have, up to 32, and ask for the rest | The whole is large, and the spread was measured. |
| Ask for every value | The summary is by pod or has no room, or the query does not aggregate. |

The label is the one whose values reach the fewest sources, and never a source label. Choosing All, which Grafana sends as a list, asks the agents of every value. A custom All value of `.*` selects no value, and goes to the store.
Which values are stored is settled when the plan is made; `--rebuild` measures them again.

### Leaders

From 5,000 groups, ranking or counting all of them for each request is slow. Engines then also finish each pane once, as it arrives, and store the result:
the 20 largest groups, say, for `topk(20, sum by (k) (rate(x[5m])))`. Agents evaluate the groups once for both. If there is no room for every group,
engines store only the leaders, and the query's note says so.

| Leaders serve | Directly above |
|---|---|
| An ungrouped `topk` or `bottomk`, with the planned k or less | `sum`, `count`, `min` or `max`; `histogram_quantile` of a `sum`; `quantile`; `quantile_over_time_by`. The rank and the window must be the planned ones. |
| An ungrouped `count` | `sum`, `count`, `min`, `max` or `group` |

Answers are those of the whole summary, but for Prometheus's notice about mended bucket counts. Any filtered, regrouped or other use of the aggregation reads the whole summary, or else raw.
A time at which the pane [lacks some groups](../../docs/concepts/planning.md#budgets) comes from raw.

To rank `quantile_over_time_by`, each pane gets a sketch of its whole window. That repeats every sample, so a long window may not fit the agents' cores. Each request then ranks all groups.

## Budgets

| Resource | Default | Set by | One generation may take | The rest is for |
|---|---|---|---|---|
| An agent's memory | 48 MiB | `--memory` | 1/4 | The next generation, encoding, backfill |
| An aggregator's memory | 2 GiB | `--memory` | 1/4 | The next generation, its caches |
| An engine's memory | 12 GiB | `--memory` | 3/8 | The next generation, its caches, panes being merged |
| An engine's disk | 512 GiB, or 80% of what is free | `--disk` | 2/5 | The next generation, growth |
| An agent's disk, past its two days | 4 GiB | `--disk` | All | |
| Cores | Those of the node; 2 for an agent | `GOMAXPROCS` | 1/4 | The next generation, history, repairs, requests |
| An aggregator's or engine's link | 1 Gbit/s | `--link-mbits` | 1/4 | The same |
| Reading all groups of a graph | 10 s | | | |

Memory and disk are enforced while a plan runs. Cores, traffic and reads are [estimates](../measurements/figures-of-the-parts.md#cpu-and-network), checked when it is installed. A read is checked only if its
size is measured or declared. On a running cluster, an agent's further scans of a split summary are charged for the series that it has, not for those declared. An agent's disk is charged once for each metric, and not for what the running plan keeps already.

So any running plan can be replaced, even on an engine whose budget was lowered under it. An agent with no room for both drops the old plan,
and a stand-in answers for it until the new one is active.

Plans are made for the smallest budget among the nodes that work: engines and aggregators that are up, and agents that have sources
and are not late. While no agent has a source, all count.

A range function of one metric streams, even through a subquery, as in `max_over_time(rate(x[5m])[24h:1m])`.
An input with a join or any other subquery is held whole while a pane is made: 640 bytes a series, and 32 for each step of a subquery.
If its series are measured or declared, and that comes to over 6 MiB on an agent, it is set aside like the pane itself. So `abs(x)[24h:1m]` over 750 series on one host needs 42 MiB,
and is refused at install.

A summary is admitted with room to grow by a quarter, and that much is set aside for it. If its size is only assumed,
half is. What remains of the generation's part is shared: a summary may borrow up to two thirds of what the others have
left. So caps bind on bytes in use, the largest borrower is refused first, and installing on an empty cluster needs no
second plan while the data fits. Merges borrow by the same rule, and history is pulled in shorter spans when they find no room.

A summary that reaches its cap first [leaves out the groups that crowd it](../../docs/concepts/planning.md#budgets). If none stand out, it takes no more panes. Its requests go to raw, `terrace status` names it, and the
controller plans again:

| Then | Result |
|---|---|
| The measured size fits | A new generation, with the summary moved up or split if need be |
| The new generation fails too, on old panes | One more, with partitions for twice as many groups, or with the history that the engines saw |
| It fits nowhere | Its queries are raw, and `terrace status` says why. They are measured again after a minute, and then half as often each time, down to once an hour. They return once they fit. |

## When room is short

The planner first shares more, moves sketches up, splits summaries and [asks agents](#storing-or-asking). It then gives up the following, roughly
in this order. Each shows in the query's notes or reason.

1. The summaries of drop-downs, all but the leaders of groups that are only ranked, and filters on a source label or `pod`. Requests that use them go to raw.
2. Room for the whole fleet, for a summary that is neither declared nor measured. It gets a *lean* reservation, for a
   metric that 250 sources have, or failing that an eighth of it. It borrows whatever more it needs.
3. Increase bounds for unplanned windows, instant requests between coarse steps, and dashboards' long ranges.
4. Other filters, if the size is only assumed, and undeclared summaries that keep every series, every pod, or a few groups for
   each source. Those queries go to raw.
5. [Whole small queries](#many-queries), if it is their number that fills a budget.

A query with copies gives way later, in proportion to their number. Any other summary must fit, or the plan is refused and nothing changes:

    query "by_customer" does not fit the engine tier: its summary quantile by (customer) (latency_seconds) has 250,000 groups
    (declared), 200 on the worst agent, and needs 1.7 TiB of disk on the engines that hold one copy. The plan needs 3.3 TiB of
    disk (3653746997632 bytes) on the engines together, counting copies, and 2.4 TiB of disk (2638827906660 bytes) is free for
    one generation. It would fit if you set the steps of query "by_customer" to 30s, or set the history of query "by_customer" to
    3d, or give each engine 746 GiB of disk.

The refusal names the budget that is furthest exceeded, and the sizes that were assumed if they take a tenth of it or more. It gives the mildest change of each kind
that fits: a looser error, coarser steps, a shorter history, no filters, and larger nodes. Each has been planned and found to fit. For a plan of over about 5,000 different panels, only the likeliest change is tried.

`terrace plan suggest` checks its queries beside the installed ones, and names in a comment those that it leaves out for want of room.

### Many queries

No plan is refused for the number of its queries. A query is *small* if none of its summaries takes over a 64th of any budget. If the others take at most half of the budget that is short,
small queries are *crowded out* until the plan fits: those that take most of it for each panel that they serve. They are raw, their reason says so, and `crowded_out` counts them.

An agent [has only the summaries of its metrics](../../docs/concepts/planning.md#many-teams). So its budgets bind on the worst set of metrics that any agent has, and an aggregator is charged for the agents that it asks.

| A summary's metric | Charged to |
|---|---|
| Was found on some agents | Those. One in over half of the different sets, or in over 128, is charged to all. |
| Was found on none, or the query declares its size | All agents |
| The same, undeclared, when room is short | The hosts of one service, together with the other metrics whose names have the same first word |

## Where a summary is split

| Split by | Agents | Cost |
|---|---|---|
| The shard's aggregator | Make whole panes, in one scan | That of a whole summary, below the aggregator |
| The agents, if one of them has no room for a whole pane | Make as many partitions in one scan as fit | Each further scan [passes over](../measurements/figures-of-the-parts.md#cpu-and-network) the other partitions' series, or leaps over their runs. A stand-in reads its whole input again for each. |

## Reads

| The request | Reads | What travels |
|---|---|---|
| Has `=`, or `=~` with a list, on the label | Only the partitions of those values | The answer, if one engine has them all |
| Keeps the label, as `sum by (service)` does | Each partition, on its holder | Final values. The holder also takes a `histogram_quantile`. |
| Drops the label | The same | One partial value or sketch for each group of the result |

A value shows a write whole or not at all. If it comes from partitions on several engines, it needs panes that a round has found untouched.
It is then one round further behind, and the steps that late samples keep changing come from raw. Plan such a query, and it gets a summary of its own.

## Groups that a pane lacks

This holds for whole summaries too. A pane can lack some groups and serve the rest.

| Cause | What is left out |
|---|---|
| One pod puts ids in a label, and a node has no room for the pane | The groups with the labels that most of them share, such as `service="checkout"` |
| A group's values [cannot be added up in any order](../../docs/formats/block.md#undecided-panes), as with some native histograms | That group |

A request whose matchers rule those groups out is served as usual. Any other gets those times from raw, and its `reason` names the groups. `terrace status` does too, as `summary_lacks_groups`.
Nothing is planned again, and the next pane without the ids is whole. A graph keeps reading the bad minutes from raw until they age out.

If the groups stay too many for five minutes, the controller measures them, and stages a larger plan if one fits.
If no labels stand out, or the summary keeps whole series, the summary has [outgrown its reservation](../../docs/concepts/planning.md).

## Generations

An install measures the fleet, plans, lets each reachable aggregator and agent veto, and stages the plan. It needs every log of the store.
[Owners](../../docs/concepts/planning.md#many-teams) says which plan that is, and when an install waits. If a generation in use [has the summaries already](../../docs/tasks/install-queries.md), it only takes the new queries.
A staged plan serves in two steps. Each waits for all the engines of each summary that are up, and for at least one.
An engine has a pane only once every shard and every agent in it, or its stand-in, has given its part. So its readiness includes the lower tiers'.

| Step | Engines have | Then |
|---|---|---|
| Active, and `partial` | The newest panes, and the whole history at whole minutes: a sixth of the panes | It answers instant queries and graphs at steps of a minute or more. Its predecessor is retired and `outgoing`: it is kept fresh, and answers at finer steps. With no predecessor, those come from raw. |
| Complete | Every pane | It answers everything, and the outgoing generation is dropped. `terrace wait` returns. |

`terrace wait` covers every engine that answers, also one that the controller still takes for down. It fails at once if the retention leaves a summary no time to serve.

A plan is refused if a summary's window and history together reach further back than the store's retention. If the retention is lowered
under a running plan, panes that reach deleted samples are left to raw.

An agent is known only once it has written. Until then plans assume the controller's `--agent-memory`, which `terrace up` and `terrace start` set,
and otherwise the agents' default.

Summaries that merge across time, such as a pooled quantile, are built whole in the first step. Nodes hold at most two generations of each plan, so
one that is staged during the second step begins after it, or at once if the partial one has outgrown its memory or lost every holder of a summary.

The controller stages the same queries again by itself:

| Cause | After |
|---|---|
| A summary outgrows its reservation | Under a second. If it fits nowhere, its queries go to raw until it fits again. That is tried after a minute, then half as often each time down to once an hour, and when an engine joins. |
| A join that was pushed down turns out to cross sources | Under a second, if another summary can serve it |
| Panes have [lacked some groups](../../docs/concepts/planning.md#budgets) for want of room | 5 minutes, if a larger plan fits |
| The plan is from an earlier planner | Every node has reported, and every shard has had a round |

Automatic plans are at least 4 s apart, and the gap doubles up to 5 minutes while they keep being needed.
An engine that joins, drains or is lost causes no generation: its [copies move](../../docs/concepts/cluster.md#engines).
