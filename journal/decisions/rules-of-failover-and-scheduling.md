# The rules of failover and scheduling

[The design](../../docs/design.md), [Nodes and failures](../../docs/concepts/cluster.md) and [Overload](../../docs/concepts/overload.md) teach the model. These are the cases and timings behind it,
and their reasons, as of plan version 5. The code has the last word.

## One write in several summaries

If one write raises `started` and `finished`, an answer to `started - finished` must show both or neither. A pane may
reflect writes that are newer than its cursor, so two panes that are both fresh can still disagree.

- **A bundle is evaluated together.** If one of its summaries lacks the pane at some time, the engine asks for all of them at that time,
  in one call. An agent reads one snapshot, and a stand-in sends its selectors in one read. A cache that has these panes from
  different calls drops them, and a retry or a split of a large call keeps them together.
- **It is published together.** Queries read snapshots of the engine's panes, which change for a whole bundle in one step.
  A query that reads another engine starts again if the panes were replaced in between.
- **Every query checks.** Each pane records its pull and when it landed. Two panes of one time are read together if they came from one pull,
  or if a round has found both untouched since they landed. Any other time is left to an earlier pane, or to raw. That covers
  unplanned combinations, a bundle that is too large for one engine, and one whose other summary has failed.
- **Panes of different times, or partitions of one summary,** are joined only once a round has found them untouched. An engine keeps its panes as the last round
  found them for such queries, and while they come it follows each new pane with a second round.
- **Plans avoid such joins,** since hosts that stay late keep touching the newest panes. An offset of up to an hour gets a summary of its own in the bundle.
  A partition has all the buckets of its histograms, and the same partition of a bundle's summaries comes from one call.
- **No value comes from both raw and summaries.** Only whole steps of a graph may come from each.

## Sources behind and silent

Headers know metrics, and `sources_behind` goes by series. So when a source has new records, the aggregator asks its agent when each metric is next due,
and for the values of the source's labels. If the agent does not say, it reads that from the raw store. Headers show a backlog arriving, and unless that agent
gets all of it, the store is read for the series that end there. The aggregator passes on the sources that are overdue,
and each engine counts for a query [those that its selectors may read](../../docs/reference/api.md#missing-hosts).

Five minutes after its last sample a source is [silent](../../docs/reference/api.md#missing-hosts). An aggregator sees that in its rounds. For a metric that stopped before it took
the shard up, the headers say where to read how it ended. A shard's report has [a size that the engine sets](rules-of-writes-and-limits.md#sources-behind-and-silent).

## Which agent is asked

A source is asked of its first *hint*: the agent that wrote it first, or that has since taken over its metrics. Others may write it too, as a ruler does, and that agent then fetches their samples.
The choice changes only when it declines or is silent:

| Then | Is asked |
|---|---|
| Another agent has written the source, and accepts it | That one. Of several, the one whose writes have the most metrics is tried first. |
| None does | A stand-in. An agent that has declined is tried again after 10 s, and after twice as long each time, up to 10 minutes. |

`terrace status` lists a silent agent as late for a day after its last sample, unless it has been removed, or had been idle for 15 minutes when it stopped.

## What is merged in the region

| Summary | Merged |
|---|---|
| Its groups recur across hosts, as in `sum by (service)` | In each region that has three shards or more. Otherwise by the engine. |
| It keeps the host label or whole series, or has over 10,000 groups of which the planner found few in more than one shard | By the engine, since a merger would send on as much as it got |
| A sketch that aggregators fold | By one merger for the whole fleet, for each partition |

A region's aggregators share the work by the sizes in the plan. Small summaries go to one merger together. A large one's history is cut into
slices of time among several. Both engines that hold a summary ask the same merger, which merges once. It sends history compressed, and the newest panes as [patches](../../docs/formats/block.md#patches).

## A merger is only a cache

- **The call lists the shards.** A merger whose catalog lags cannot leave a new one out.
- **It hears of no changes.** With each shard the engine sends a *stamp*, the shard's revision at its last round, and says how far back
  nothing has touched the wanted panes. The merger reuses only what it merged since then.
- **It passes on the positions** that its panes reflect, and engines have them confirmed.
- **It can be lost.** The engine tries the region's other aggregators, then cursors in place of stamps, which any aggregator can serve, and then
  the shards themselves. It does the same if a merger has no room. A crash costs no wait, and a silent merger about 3 s.

## When an aggregator fails

Any aggregator can serve any shard, so each engine fails over by itself. It goes by the rounds that an aggregator completes, since one that has lost only
some of its links still answers pings and reports to the controller.

| The aggregator | What happens |
|---|---|
| Has crashed | The next is asked at once. |
| Is silent, or cannot reach the raw store | After 3 s the next is asked as well, and the first reply wins. If rounds are slow, the wait is one and a half times the last. |
| Reaches the store, but not its samples | After a stand-in has failed or taken a second, the next round tries a read, and fails if that gets no answer. |
| Cannot reach its agents | It stands in for them. |
| Has a link that drops only large packets | Once a pull has waited 1 s, it must echo 16 KiB within 3 s. If it does not, it is asked last until it does. |
| Loses its links in the middle of a pull | A live pull that takes twice as long as the slowest of late, and at least a second, starts a round. The pull follows the shard. |
| Is a merger, and cannot reach the other aggregators | The next one merges. A merger takes over no shard. |

Only the first round of a fault waits. A shard stays with its substitute until a better choice has completed a trial round in the background, and promptly.
If no aggregator can serve a shard, `as_of` stops.

## Late samples

A late sample makes an engine pull the panes that it touches again, from every shard. Only the late host's shard has them evaluated. The others
read theirs from memory, or from the [archive](../../docs/formats/archive.md) on the aggregator's disk, which has the last 26 hours and outlasts a restart.
It has up to 1,024 summaries of a plan: those that most of the shard's agents have. The agents of any others evaluate them again if they are over 12 minutes old.
A shard that has moved to another aggregator, or whose files were lost, is evaluated again, once.
If the pull takes longer than `max_lag`, queries that read those panes leave summaries until it ends.

| Aggregator flag | Default | Meaning |
|---|---|---|
| `--disk` | 16 GiB | The most that the archive takes. The oldest panes go first. A day of the 50 panels is about 2 GB for a shard of 250 hosts. |

## Queries on agents

Unplanned queries read the raw store. For [a query that agents evaluate](../../docs/concepts/unplanned.md), the plan travels with the call, and nothing of it is cached.

- **It sees every write.** The engine reads the logs' heads after the query arrives, and each aggregator reads the headers up to those before it asks the agents.
- **A late agent gets a stand-in early:** at once if rounds know it as silent, and otherwise when no agent has answered for 100 ms, plus at least 40 ms for each that has yet to.
- **A silent aggregator is passed over** after 0.4 s: its caller pings it while it waits, and asks the next one as well.
  It also pings all the others, so those that are silent too are [given up together](../../docs/concepts/unplanned.md).
- **A source that neither its agent nor the raw store gives** fails the call. So does a client that leaves, on every tier.

## Moving copies

The catalog records the holders, and the controller changes them without a new generation.

| When | After | What moves |
|---|---|---|
| An engine joins, or is undrained | 2 s | Copies from the fullest engines, until none has a tenth more than the new one. Two copies that share a machine are parted. |
| An engine is drained or removed | 2 s | Its own copies, each to the emptiest engine |
| An engine is down | 5 minutes | The same |
| Every holder of a summary is down | 2 s | That summary. Its history comes from the agents. |

Nothing else moves, and summaries that are read together move together. How full an engine is goes by the memory, disk, processor time and traffic
that the plan predicted. The old holder keeps its copy fresh until all the new holders say that they are ready. `terrace status` says when a drained engine can be stopped.

A plan is admitted to three eighths of each engine's `--memory` and two fifths of its `--disk`, so that the next plan fits beside it. After a loss it may take
twice that. A plan is admitted only if the copies of any one engine could then all be made again.
Until an engine joins, a new plan that has no room for two copies is built with one, and gets its second when the old plan has retired. That needs the disk for one more copy.

| Problem in `terrace status` | Meaning |
|---|---|
| `plan_too_large` | The plan would not be admitted to the engines that are up and not draining. It goes on serving, but the next install may be rejected. Add an engine. |
| `copies_unplaced` | Some copies have nowhere to go. A drained engine keeps them meanwhile. |

## Copying between engines

An engine that lacks history asks the other holders for it: as a new holder, after an outage, or with an old, empty or damaged disk.

1. It asks which panes each has fresh. The rest come from the agents, as for a new plan, and the holders are asked again every 10 s.
2. The source does a round, and has the store confirm the receiver's cursors with it. So it has heard of every write that the receiver has. Otherwise a copied pane could miss a repair for good.
3. The source sends a bundle's panes of one stretch of time together, newest first, and only those that a round has found untouched. So no copy shows half a write. The positions that they reflect come with them.
4. A write that arrives meanwhile marks the copied panes as stale, and they are repaired like any others.

A source that is [short of memory](../../docs/reference/limits.md#memory) refuses, and those panes come from the agents too.

The last three minutes of panes are pulled from the aggregators, which have them cached. Copies yield the processor to queries, and
between machines they come in at four fifths of the slower `--link-mbits`. Unless both engines state that, the rate is twice [`--history-rate`](../../docs/concepts/cluster.md#aggregators-and-regions): 48 MiB a second.
`terrace_engine_copied_bytes_total` counts them. [An earlier comparison](../measurements/figures-of-earlier-comparisons.md#moving-copies) has the times.

## Which holder answers

An engine uses its own copy if that is ready and up to date. Otherwise it forwards the query to a holder. If no one engine
can answer it, or it needs raw as well, the engine reads the holders' tables and evaluates the query itself.

Queries make an engine probe the holders that they need, at most every 50 ms. The probes decide whom to ask, and no answer's bound depends on them.

| The holder | What happens |
|---|---|
| Takes over 30 ms more than its round trip | The other is asked as well. |
| Is 10 ms late with a probe | It is asked last. |
| Is a second late with a probe | It is not asked until it replies. |
| Is far away | It is waited for, since raw takes longer. A holder in the engine's own region is asked first. |
| Lacks a pane that this engine has served from the other | It is asked last, and its older pane serves only if the other's process has ended. While the other is slow or silent, the query waits for the pane or goes to raw. |
| Lacks a pane that is 8 seconds old, and that the other has | It answers from the other's copy, from the second query on. |

Two healthy holders get a new pane a moment apart. A client whose requests go to different engines can see that as a step back of one pane.

## Readiness and rolling restarts

Restart engines one machine at a time, and go on when `/-/ready` answers 200.

A starting engine is not ready while a ready engine has a whole copy of a summary that it still lacks. `/-/ready` names one such summary.
With its disk that takes seconds, and with an empty disk as long as the copy. It answers queries meanwhile, from the other copy.
Requests are held only until it has a catalog and another node has confirmed its clock, and up to 3 seconds more for a round to confirm its saved panes. That is 10 seconds at most.

If no ready engine has the copy, as after a loss of power, the engine is ready within a second, and answers from raw.

An engine whose last round began over 50 seconds ago is not ready while another is fresh, and at least 20 seconds ahead of it. Nor is it if no other answers and one of them may be up,
since it is then most likely cut off. If all are behind they stay ready, and draw [old graphs](../../docs/reference/api.md#requests-for-drawing).

## The leader

Any controller takes any call, and passes reports and plans to the leader. The leader is a record in the log, and appends a heartbeat every 2 s.

| The leader | Another controller leads |
|---|---|
| Is stopped | At once |
| Restarts with the same id | It leads again at once |
| Is killed, paused, or cut off from the store | Once it has watched the log for 10 s without a heartbeat. An install waits for that. |
| Reaches the store, but no node reaches it | In 20 s. It stops its heartbeat after 10 s without a call. |

A record counts only if it follows the one that it was made from, so a former leader can do no harm. No clock is compared across nodes.

## A catalog that goes back

A [restore](../../docs/tasks/back-up-and-restore.md) takes the catalog back with the samples, and writes a [gap](../../docs/concepts/store.md#gaps) in its log. After a disk snapshot, the first node that shows a later position causes the gap.

1. Every generation in use becomes `void`, and nodes drop its panes. Queries come from raw.
2. Once the nodes have reported, after 3 to 15 s, the leader stages the queries that the log still has. The number is past any that a node reports, and `terrace wait` waits for it. A query that no longer fits is served from raw.
3. Engines keep each owner's last install on their disks. If the log has lost some, `terrace status` names their generation and owners, and `terrace plan rollback --owner` installs each again. That also works on [a new, empty store](../../docs/reference/store.md#another-store).

Drains and removals since the backup are lost: repeat them. A generation's number can come again if every node that knew it was away. Its random `id` cannot, and nodes go by that.

Each call names the caller's store, and a controller refuses those of another. On a copy for a drill, it forgets the original's nodes.

## Nodes and shards

An aggregator or engine is down after 10 s without a report. To retire one, drain it, wait until `terrace status` says
that it can be stopped, stop it, and remove it. A stopped agent can be removed too. It then no longer counts in status or plans, nor as late or silent, until it writes again.
An agent also stops counting 51 hours after its last write. The catalog remembers 4,096 removed agents.

The store [gives each source a shard](../../docs/design.md), and the leader places the shards that the heads list. A shard lists up to four
aggregators, of which the last is in another region if there is one. Until it is placed, a hash within its region gives that list.
It keeps its first aggregator unless that is down, drains, or has two shards more than another. If all four are down, others serve it, each up to 8 such shards.

Aggregators may restart together. For its first 10 seconds a restarted one takes only its own shards, up to about its fair share, and that
limit then doubles every 10 seconds. If most were down, those that return are marked as up together, when all have or none has for 3 seconds.

## Priorities and deadlines

The node that wants some work states its priority. Each call carries that to the tier below, with the time left and the client,
in the headers `Terrace-Priority`, `Terrace-Timeout`, `Terrace-Origin` and `Terrace-User`. A call that states no priority counts as `repair`.

| Priority | Work | Goes before new `urgent` work after waiting |
|---|---|---|
| `urgent` | A round of changes | |
| `live` | The newest panes of the generation that serves | 1 s |
| `query` | A user's query, or measuring a plan | 2 s |
| `repair` | Older panes of the generation that serves | 5 s |
| `staged` | The newest panes of a generation that does not serve yet | 6 s |
| `history` | The older panes that it needs in order to serve, and copies between engines | 10 s |
| `background` | The rest of its history | 30 s |

Work is dropped once its deadline has passed or its caller has left. An aggregator goes on for 5 s after the last engine has left, in case one comes back.

## Raw queries

### On a raw node

A [query's batches](../../docs/concepts/unplanned.md#on-the-raw-nodes) take turns of up to 40 ms. Long queries have three quarters of the cores, and at least 2. The rest are kept for those that are expected to end within 250 ms.
A turn goes to the query that is expected to end first, and [clients](../../docs/reference/tuning.md#clients) take turns. Nothing is remembered of earlier queries, so a stall refuses none after its end.

A query is refused once it is known that it would wait over 10 s for earlier ones, or outlast its timeout. With many sources that takes four batches.
One with only a few large sources has no estimate, and waits in order of arrival. A node has at most 2,048 under way.

While a planned query's summaries are away, an engine has at most 64 such calls under way, and refuses one that has waited 2 s for its turn.

### On an engine

A query that [fetches samples](../../docs/concepts/unplanned.md#on-the-engine), or a look-up, takes a turn when it first reads the raw store, and gives it back before its answer is sent.
N is `--query-raw-concurrency`: by default half the cores, and at least 2.

| Lane | Slots | For a query that | Limit |
|---|---|---|---|
| Quick | N, at least 4 | ended within 100 ms last time | 100 ms |
| Trial | N/4, at least 1 | is new | 50 ms |
| Short | N/4, at least 1 | outlasted those | 2 s |
| Long | N | outlasted that | `--query-timeout` |

- A query takes the first lane that it fits and that has room, so on an idle node it moves down the table without stopping.
- If the next lanes are full, it is stopped and queued, and holds no memory until it starts again.
- The same text with the same range and step is expected to take as long as last time. A slow run is forgotten after 30 s.
- While trial and short queries run, as many long ones pause for four fifths of the time. So heavy queries keep to about N cores.

A query gets a 503 at once if the same client's earlier queries leave too little of its time-out, or if `--query-raw-queue` queries are waiting.
A full queue refuses the client that has the most in it.

Until a heavy query has ended, its cost is guessed at ten times what the client's newest long query has had. So a storm is refused within about a second.

## Queries from summaries

Evaluations from summaries, and queries that read no series, have lanes of their own, by the same rules. 4,096 may wait. Answers that are already rendered do not wait.

| Lane | Slots | For an evaluation that | Limit |
|---|---|---|---|
| Quick | Twice the cores, at least 8 | ended within 1 s last time | 1 s |
| Trial | The cores, at least 4 | is new | 250 ms |
| Long | The cores, at least 2 | outlasted those | `--query-timeout` |

## Panes

| Node | Resource | Slots |
|---|---|---|
| Agent | Evaluations | 2 for `live`, and 2 for any priority. One of each pair is kept for evaluations under 1 s and 0.5 s. Others pause for live panes, four fifths of the time. |
| Aggregator | Calls to agents | No limit for `urgent` and `live`. 16 for `query`, 16 for `repair`, and 24 for any priority. The last two shrink to 8 and 2 while live work is under way. |
| Aggregator | Reads of the raw store | 8 for the progress of sources, 8 for stand-ins that read up to about 2.5 hours, 8 more for those of queries, and 4 for any stand-in |
| Aggregator, engine | Merges, and [copies between engines](../../docs/concepts/cluster.md#engines) | Half the cores, for one reply at a time |
| Raw node | Reads and look-ups | Twice the cores on a bucket, and three quarters on a folder. A quarter more are kept for `urgent` and `live`. |

Agents report how long each summary's history takes them. An engine then pulls those that take over 0.25 s and over 2 s a batch in separate batches.
So a slow summary delays the others only until its first batch has come.

## On the engine

An engine fetches the series and runs the Prometheus engine on them, within [limits](../../docs/reference/limits.md#queries). That takes several times the work, on one core. It serves:

- `source=store`, which therefore checks any other answer independently;
- look-ups, range vectors, `info`, negative offsets, another `lookback_delta`, the [subqueries](../../docs/reference/promql.md#what-is-raw) that summaries cannot serve, and selectors of over 128 KiB;
- steps with data that panes [cannot vouch for](../../docs/formats/block.md), such as two series with the same labels;
- a query of which one step needs over 6 MiB for one source, or 64 MiB for one log.

## Requests that agents serve

If `terrace plan check` reports a query as served by [`agents`](../../docs/concepts/planning.md), the plan keeps a summary of which hosts have each value of a label, such as `service`.
A request goes only to those hosts' agents, which keep two days of their own samples. It is split as the planner would split it, merged in each region, and finished on the engine.

The request must be the planned query with its variables filled in, and every selector must have `=` or `=~` on that label.
It lags as that summary does: it ends at the last multiple of 30 s that has a complete pane, and `as_of` is the summary's.

The store takes over in these cases:

| Case | `via` |
|---|---|
| The request has `source=raw`, `source=store` or `max_lag=0`, is a ruler's, or ends in the future | `store` |
| That summary is not ready, or a refresh would [go back in time](../../docs/reference/api.md#timing) | `store` |
| Steps that read samples older than 49 hours 50 minutes, or from before the store's retention | `both` |
| Steps with data that panes [cannot vouch for](../../docs/formats/block.md), such as two series with the same labels | `both` |
| An agent is late or lost, or [declines a source](../../docs/concepts/cluster.md#agents). Its aggregator stands in for it. | `both` |
| The agents fail, are [silent](#when-a-node-is-silent) or have no room in their queue, or the query is too costly for one of them | `store` |

If some source can be read neither way, the query gets a 503 with both causes. There are no partial answers.

### What is sent

| Query | Each agent or raw node sends |
|---|---|
| `sum`, `avg`, `count`, `group`, `min`, `max` | One value or native histogram for each group |
| `stddev`, `stdvar` | The count, the mean and the squares about the mean |
| `quantile`, `quantile_over_time_by` | The values, so the result is exact |
| `topk`, `bottomk`, `limitk` | Its own k series of each group |
| `topk` of an aggregation across hosts | Every group. The engine keeps the leaders of each span as it arrives. |
| `count_values` | Its own counts |
| `absent`, `absent_over_time` | A count |
| A filter, or a join within each host, with no aggregation | The series that pass |
| Any other operator, such as a join across hosts | The operands, as above |

Any step, start, `offset`, `@` and subquery will do. [Inputs](../../docs/reference/promql.md#inputs) lists what one host can evaluate alone.
A join `on (instance)` of series that also have `host` is found to cross hosts in its first run, and is then done on the engine.

Series come sorted by their labels, and Prometheus's notices about single series are absent, [as from summaries](../../docs/reference/promql.md).

### When a node is silent

A slow query runs until its timeout. A node is given up only when it also leaves a trivial question unanswered.

Aggregators, however many, are given up after about 4 s, and for later queries at once. Another aggregator then answers, or the store.
If the store is silent, its heads cannot be read, and the query gets a 503.

When a call to the agents fails after a second or more, the queries that were waiting for a turn behind it go to the store.

### Cost

| Limit | Value | Past it |
|---|---|---|
| An agent's processor time for queries | 5% of a core over any minute (`--query-cores` of the agent) | A call waits for up to 5 s, during which a stand-in may answer, and one that runs is stopped. Then the query goes to the store. |
| Samples that one agent reads for a query | 100 million | The store answers, if the query is within [its limits](../../docs/reference/limits.md#queries). Otherwise 503. |
| Values that reach the engine | `--query-max-points` | 422 |
| An agent's memory for one call | 6 MiB, for two calls at once | The span is halved. If one step is too large, or operands differ in `@` or a subquery's offset, the query goes to the store. |
| Selectors and inputs that agents parse | 128 KiB, with each instruction of a long repeat as a byte | The query goes to the store. |
| Calls that an engine has under way | 64 to a few agents, and 16 more to all | They wait, and [clients take turns](../../docs/concepts/overload.md). |

A graph goes in spans of 241 steps, three at a time. Before a longer or possibly wide query, the agents evaluate a single step, and the engine scales that up.
So a query past the second or third limit is refused before it runs, with the estimate:

    the query is too costly: it would read about 2,160,000,000 samples, and 144,000,000 of them on one agent,
    where the limit is 100,000,000. Narrow its selectors or its time range, or add it to the plan

An agent's evaluations for queries never take the slots of live panes, and writes do not wait for them. A client that leaves cancels its work on every tier.
One agent takes about 0.1 s for a day's p99 over 960 buckets.
An agent that takes the writes of many hosts needs a larger `--query-cores`, which `terrace up` takes as `--agent-query-cores`.

## Asking all agents

A query costs every agent at least 0.7 ms, however little it reads there. So the raw nodes leave one to all agents only if all of these hold:

- the fleet has 200 agents or more, and some selector names no single `host`, `instance` or `pod`;
- the raw nodes would take over a second, and 20 times as long as one agent;
- the engine has not used up its part of 2% of each agent's core, over the last minute.

Steps that are too old for the agents stay on the raw nodes, which also take the query back if the agents fail.

The hidden flag `--query-all-agents`, and the exact evaluation of single groups of a sketch, were deleted: see [query-in-three-parts.md](query-in-three-parts.md).
