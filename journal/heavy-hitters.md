# Exact top-k, and no heavy hitters

## Problem

`topk(k, sum by (a) (x))` keeps every group to show k of them. Could each shard send only its m largest and a cut-off?
A group's upper bound then adds the cut-offs of the shards that left it out. With non-negative values the answer is
certain if the k members beat every other upper bound, unseen groups included, and each is known within the target.

## Measurement

One pane of the simulated fleet: 40,000 hosts in 320 shards, and a target of 1% (`internal/planner/heavy_test.go` at 8fc5acd).
The table has the least m that was certain for k = 10.

| Groups | m | Cells sent, of exact | Groups kept |
|---|---|---|---|
| Requests by 500 services, Zipf | 17 | 8% | 34 |
| Requests by service and route, 8,000 groups | 17 | 0.5% | 25 |
| Queue depth by service | 22 | 10% | 63 |
| Memory by 500 even groups | 422 | 100% | 500 |

We expected it not to pay, and on skewed data it clearly does. Agents gain nothing, with five services each.

## Decision

It is not built.

- On even data it is never certain short of sending everything. Those requests would go to raw over the whole fleet,
  and skew can change in a minute, with no plan to see it coming. Exact costs the same on any data.
- It answers only its own top-k. In the simulated dashboard, all but one top-k over groups read a summary that other
  panels need whole. The one left, by service and route, takes about 620 MB on each of two engines, of 54 GiB.
- It needs a kind of its own, with cut-offs through merges, the wire and the disk.

It would be worth building for a plan that is refused because of a top-k over very many skewed groups.
