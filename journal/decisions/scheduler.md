# One scheduler in each node

**Problem.** At 786a945 a dozen gates each served in order of arrival, and each tier guessed a call's urgency from the length of its span.
Behind six heavy raw queries, `up == 0` waited half a minute. Four clients that stopped reading blocked every raw query. An agent had one slot
for history, so a slow summary held all others near 0%. Aggregators worked for three minutes for callers that had gone.
[Overload](../../docs/concepts/overload.md) describes the result.

## Telling cheap from heavy

Nobody knows a raw query's cost before it runs. Only the last of these was built. The others were argued away.

| Option | Why not |
|---|---|
| Estimate from the index | Cortex has no such call, and the cost of `quantile_over_time` is not in what it reads. |
| Start everything, and share the cores in slices | Each started query holds its series. Three hundred would not fit. |
| Pause a query that has read too much | From Cortex the whole answer is in memory before the first series is counted. A paused query also pins the store's snapshot. |
| Lanes with time limits. A query that outruns its lane moves on, or is cancelled and queued. | |

The last needs only a context, which the Prometheus engine, both stores and the evaluator already obey. A waiting query holds nothing.
It wastes at most 2 s of a heavy query, and only when the next lane is full. Remembering the cost by text spares the other copies.
Agents use the same lanes. Stand-ins are never stopped, since a slow store would only be asked twice: they are placed by an estimate.

## What the storm taught

`BenchmarkStorm`, 4 cores for each process, 12 s a row, one run each unless shown. The machine's load was 20 to 150, so small differences are noise.
The hard case is 60 heavy queries that all differ, from the same user as the cheap ones. All figures are p99.

| Build | `up == 0` | A new cheap query | Planned panel |
|---|---|---|---|
| 786a945 | all timed out at 30 s | all timed out at 30 s | 7.9 ms |
| 2ebc4cc: one quick lane of 8 slots and 100 ms | 293 ms | not measured | 25 ms |
| A lane for known queries, 2 trial slots of 100 ms, newest first. Not committed. | 145 ms | 195 ms | 52 ms |
| 52789be: 1 trial slot of 50 ms | 48 ms | 76 ms | 20 ms |
| 8f25469: long queries pause while others are on trial | 20, 31 ms | 64, 73 ms | 8.3, 13 ms |

The wrong guess was that quick slots are free because quick queries mostly wait. A heavy query uses a whole core in any lane, and
with every core busy, Go notices a new request only every 10 ms. So trials are few, and borrow the cores of long queries.
The cost falls on heavy queries: another user's took 17 and 23 s in that storm, where it had taken 12 s without the pauses.

With six heavy queries, 786a945 answered 46 of 237 `up == 0`, in 29 s, and the rest timed out. Its planned p99 was 9.0 ms, and is now 4.6 to 6.6.
With four stalled readers, a query of one series timed out after 10 s, and now takes 7 ms.

## Clients

An address is the one thing that a caller cannot choose, but behind Grafana it is everyone's. Headers tell users apart, and can be forged.
So shares have two levels, and forging only divides the forger's own. Ordering the queue is not enough: a client that holds every long slot
would still keep others out for two minutes. Since queries can be stopped anyway, it gives up its newest.

## Priorities travel in the context

A field in each request would have reached only the calls that someone remembered, and not the reads of the raw store beneath a stand-in.
Headers also leave each message's meaning alone, so no call needed a new name. The deadline is sent as time left, since clocks differ.
Priority is a head start and not a strict order, because repairs never end on a large fleet, and would starve a rollout.

## One summary never delays another

[Strands](history-in-swaths.md) have since replaced the batches by pace.

`BenchmarkBesideHistory` installs a quantile and a rate over a day, and two cheap sums, on one host. At 52789be the quantile still took about 20 s for each hour.

| Build | The two sums | The rate over a day |
|---|---|---|
| 786a945 | not ready after 60 s | not ready after 60 s |
| Two slots on the agent | 2 s | not ready after 60 s |
| And batches by pace (52789be) | 2 s | 26 s, most of it the first batch, which it shared with the quantile |

Pace first did nothing: a result has a decoder of its own, which dropped the new field. Only the benchmark showed that.

## Left as they are

The aggregator's 2,000 calls a second spread packets, and choose nothing. The evaluator's limit on calls that outgrow their share, the limit on children asked at once, and
Remote Write's limits bound memory. The controller's limits on handshakes and on agents' calls turn callers away before any work is known.
