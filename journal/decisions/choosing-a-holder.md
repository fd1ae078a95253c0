# Choosing a holder

## The problem

An engine knew nothing of the other holders but their region and the controller's ten-second verdict. Fixed waits stood in for the rest,
and each failed in its own way at 786a945:

| Seen | Cause |
|---|---|
| A rebuilding engine went to raw with a whole copy 70 ms away | It waited 30 ms for coverage, and 100 ms for a forwarded answer. |
| Refreshes went back in time | The first reply won, however old its panes. |
| A silent holder cost 30 ms on every query for three seconds | Only failed pings changed the order. |
| A rolling restart took both copies away | Ready meant a catalog and a clock. |
| One machine had both copies | The planner knew regions, and broke ties by id. |
| Requests timed out long after the holders were back | Up to 1,024 queued for raw, each for up to two minutes, and none looked at the summaries again. |

## Options

Only the chosen ones were built, unless a row says otherwise.

| Question | Option | Why not |
|---|---|---|
| How to know a holder | Ask it before each query | A round trip on every query, and on all local ones whenever rounds are late everywhere. |
| | Every engine polls every other for all summaries | Work that grows with the plan, also when idle. |
| | **Queries cause probes of just their summaries, in the background** (74596ae) | The first query after a quiet spell is uninformed. It has the hedge. |
| A holder that is behind | It refuses | Built first. When the other had just died, both failed and the query took the slow way, through tables. |
| | **It holds its answer for up to a second** | The fresher one wins if it is alive. |
| Ready | When all its summaries are | After a loss of power no engine would be ready for the whole rebuild. |
| | After its first round, or 5 s | Built first. It left a load balancer with no ready engine for those 5 s (removed in 534a5d7). |
| | **Unless a ready engine has a copy that it lacks** | Only ready engines are waited for, so two cannot wait for each other. |
| A machine | Its network cards, as for agents | Containers have none, and it needs a new field in the catalog. |
| | **The host of its address** | Containers with their own addresses on one machine pass for two machines. |

There are still two ways to read another engine. Forwarding cannot serve a query whose summaries lie on different engines, or that needs raw
as well. Reading tables would move the buckets of every histogram for each wide graph. Both now share one choice.

## Measured

One machine, with the cluster and the load on 8 cores that other work shared. 200 hosts of 80 series, 6 hours of history, 4 engines of 8 GiB,
4 aggregators and the embedded store. 400 queries a second for 70 s, 27,924 in all, with a client that gives up after 30 s.
Timing and claims were checked, and values were not. With one hour of history raw kept up, and 786a945 had no timeout in the pause.

| Build | Two engines paused for 30 s: timed out | Refused | Engines and aggregators killed: timed out | Refused |
|---|---|---|---|---|
| 786a945, on a very busy machine | 1,286 | 3,442 | 1,606 | 225 |
| 786a945 | 617 | 3,132 | 557 | 7 |
| Starting again when summaries return, and the scheduler | 34 | 602 | 0 | 0 |
| And 5 s of patience for a turn at raw (110d520) | 0 | 1,670 | 0 | 1,449 |

Each row is one run. In each, 119 to 232 more requests found no engine running after the kill.
Patience has a price: without it, the requests after the kill were all answered, the slowest in 12 s. We chose the refusal, because it holds however long the outage is.
A query that the scheduler evicts waits anew, so in the pause refusals took 0.16 s at the median, 8.6 s at p99 and at most 12.7 s. The slowest answer took 19 s.

With one engine paused for 20 s, no request failed in either build. This is the p99 of those that were sent to the others:

| Build | Usual | The first 5 s | The next 15 s |
|---|---|---|---|
| 786a945 | 13.1 ms | 38.4 ms | 11.3 ms |
| With probes | 14.5 ms | 16.1 ms | 10.1 ms |

## Aggregators that restart together

At 40,000 agents such a restart [refused queries for 40 s](../replaced/climbing-to-fleet-size.md). In the setting above it refused none, since a shard there starts
in milliseconds. The simulation showed a cause: 12 aggregators with 24 shards returned 0.7 s apart, and this many shards were started.

| | After 1 s away: on the fullest | In all | After 30 s away: on the fullest | In all |
|---|---|---|---|---|
| Before | 15 | 41 | 24 | 24, with the moves still to come |
| A new aggregator takes its share of own shards, and one of others' | 4 | 28 | 8 | 47 |
| And the controller marks those that return together | 4 | 30 to 40 | 4 | 30 to 40 |
| And a restarted one takes no others' for 10 s (7dda32f) | 2 or 3 | 24 or 25 | 2 or 3 | 24 or 25 |

The first two rows are one run each. The last two give the range of 16 runs, over both outages.
The limit of 8 guests did not help after the longer outage: the controller listed the first one back for every shard, so none was a guest.
With the fleet's 160 aggregators and 320 shards, returning over the same 8.4 s, the fullest started 2 or 3 and all 320 or 322, in one run of each outage.
How much of the 40 s this removes has not been measured. With 150 agents as processes on 4 cores, killing all 12 aggregators refused none of 4,990 queries, but a shard of that size starts too quickly to tell.
