# Merging in the region

## Problem

An engine took in every shard's panes, for each copy. A shard of 250 hosts has most of a fleet's 500 services, so 160 shards sent nearly the same groups 160 times.
There were also three calls for panes (whole, warmed, and in parts), and a cache of shards in each engine. An earlier trial merged in the region once for each copy, and made a rollout slower.

## How a merger knows that its cache is good

The two engines that hold a summary ask at different moments, and every cursor moves in every round. So "the same floors" never happens, and a cache keyed by floors would never hit.

| Option | Why, or why not |
|---|---|
| Keep nothing | Each copy merges for itself, which is the trial that lost. |
| Ask each shard whether its panes have changed | Not built. It is sound, but a hit still costs a call to every shard. |
| The merger follows each shard's changes, as an engine does | Not built. Forty mergers would each ask forty shards in every round. |
| The engine sends the changes of its last 12 rounds (5037e98) | Right, but those changes include a late sample that the merger has already taken in. Each later revision dropped the repair again, and `TestOneMergeServesBothCopies` failed. |
| The engine says since which revision the wanted panes are untouched (09a9075) | Kept. The merger's only state is the revisions that each result was merged at, and it needs no lock or order of its own. |

At first the engine worked that out from its own rounds. But when one engine heard of a late sample at revision 111 and the other at 112, the second could not tell that 111 was enough, and the repair was merged twice.
A shard now reports its changes revision by revision. Live panes are still merged twice when a late sample really does arrive between the two engines' rounds.

A cursor of 250 members is about 5 kB, so a region's would be 200 kB in every call. A stamp is 16 bytes, and means something only to the aggregator that gave it out. When that one is gone the
engine sends cursors, and the result is not cached. A query always sends cursors: it is not cached anyway, and a retry would double its time.

## Sharing the work

On 40 shards, 20 aggregators and 1,000 thin hosts with 20 minutes of history, one rollout each, on a busy machine:

| Deal | Aggregators' core-seconds | MB into engines |
|---|---|---|
| No merge (3e0808c) | 37 | 432 |
| Each bundle and each slice of time to a merger of its own (46c3998) | 114 and 99 | 121 |
| By size: small bundles share a merger, and only large ones are sliced (440556a) | 44 | 119 |

The wrong guess was that merging would be the cost. It was the calls: each merger calls every shard, and twice for a large reply. Engines' time fell from 16 core-seconds to 7, so the sum stayed level.
Slices are there because one p99 panel can be most of a plan, and its one merger would take in all forty shards' share of it. Each call carries the engine's whole batch, so the agents still scan once.

## What it gains

One region of 1,000 hosts in four shards of 250. Each host has five pods and 200 series, and the 500 services follow Zipf's law. The 50 panels are installed over 40 minutes of history, on four engines, with seed 7713.
Bytes are what the engines' processes read. One run each, over loopback, on 32 cores with a load of 50 to 180, so the times say little.

| Build | MB in the rollout | Steady, MB a minute | Core-seconds of aggregators and engines in the rollout |
|---|---|---|---|
| 786a945 | 617 | 56 | 8 and 13 |
| 3e0808c | 570 | 10.6 | 10 and 11 |
| b4482c0 with the merge off, and so with no cache of shards in the engine | 571 | 10.7 | 11 and 12 |
| b4482c0 | 231 | 5.9 | 13 and 10 |
| And history compressed (0372773, which has other changes to engines too) | 173 | | 23 and 27 |

**Extrapolated** to 160 such shards in four regions: without the merge, bytes grow with the shards, so 40 times. With it they grow with the regions, so 4 times, and by an estimated 7% for the services that 1,000 hosts lack.
That is 24.7 GB for the release and 0.74 GB now, a thirty-third, or 870 and 26 GB for a day. Against 3e0808c it is a thirty-first. The merge alone gave only a twenty-fifth, because a shard lacks a third of the services.
A run with 10,000 hosts in one region was abandoned: the embedded store could not keep up on the shared machine.

Steady bytes depend on the late hosts. With 100 of them in the region, as in a quarter of the fleet, they were 28 MB a minute. Four such regions are 1.9 MB/s. Cursors add about 1 MB/s for 12 engines, by arithmetic.

The engine's cache of shards went without loss, as the third row shows. With 1% of hosts late, every shard of 250 changes in every round, and patches already make an unchanged pane nearly free.

## When it does not pay

| Shards in the region | Bytes, merged over direct | Processor time of aggregators and engines, merged over direct |
|---|---|---|
| 2, compressed | 139 over 295 MB | 50 over 37 s |
| 4, not compressed | 231 over 571 MB | 22 over 23 s |
| 40 small ones, not compressed | 119 over 432 MB | 51 over 53 s |

So the merge starts at three shards. Three itself was not run. The choice is made at each pull and not in the plan, since shards are added without a new generation.

The planner marks a summary whose groups lie on one shard each. At first that alone kept it from the mergers, and the simulation's merges all stopped: in a small fleet every service is on one shard.
Such a plan may still be in use at thousands of hosts, so the mark now counts only above 10,000 groups.

## Queries on the same path

- **No round.** The first idea was to have each shard do a round, and then use its caches. But a newly paused agent holds a round for 2 s. An owner has every acknowledged write of its sources, so only the
  roster need be fresh. The two shortcuts that rest on a silent member not having written, a deputy and a host whose samples have ended, read its markers first. Each has a planted bug.
  Those bugs were not caught until agents served the call, because stand-ins had been answering for all of them, and rightly.
- **No limiter.** `go test ./internal/role/aggregator -run - -bench FanOut -cpu 4`, with 250 agents that answer at once in the same process: bare calls take 13.4 ms, a query 17 ms, and bare calls at the pace of rounds 124 ms.
  In a busier minute the first two were 33 and 71 ms.
- **Hedging by ping, not by time.** A second aggregator repeats a whole shard's work, and a slow query is not a lost node. So the next is asked only when a ping is late, and for at most two aggregators at a time.
  In the simulation, with an agent and any one aggregator or controller paused a moment before, a query takes under 1.2 s.
