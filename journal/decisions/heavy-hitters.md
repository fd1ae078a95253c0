# Top-k over more groups than an engine can keep

## Problem

`topk(k, sum by (a) (x))` keeps every group to show k of them. With 250,000 groups a day of that was refused on default
budgets. It is the history that does not fit: merging one pane takes about 30 MB.

## Cut-offs in each shard: measured, and not built

Could each shard send only its m largest and a cut-off? A group's upper bound then adds the cut-offs of the shards that left
it out. With non-negative values the answer is certain if the k members beat every other upper bound, unseen groups
included, and each is known within the target.

One pane of the simulated fleet: 40,000 hosts in 320 shards, and a target of 1% (`internal/planning/planner/heavy_test.go` at 8fc5acd).
The table has the least m that was certain for k = 10.

| Groups | m | Cells sent, of exact | Groups kept |
|---|---|---|---|
| Requests by 500 services, Zipf | 17 | 8% | 34 |
| Requests by service and route, 8,000 groups | 17 | 0.5% | 25 |
| Queue depth by service | 22 | 10% | 63 |
| Memory by 500 even groups | 422 | 100% | 500 |

We expected it not to pay, and on skewed data it clearly does. Agents gain nothing, with five services each. But on even
data it is never certain short of sending everything. Those requests would go to raw over the whole fleet, and skew can
change in a minute, with no plan to see it coming. It also needs cut-offs through merges, the wire and the disk.

## Decision: cut after the merge

An engine merges each pane whole, over all shards and parts, and stores only its leaders. That is exact whatever the skew
or the signs. A late sample makes the pane stale, and it is merged and cut again, so no dropped group is ever missed.
The 250,000 groups are predicted at 71 MiB. It saves no network (an estimated 6 MiB/s into an engine on the default
fleet), and a merge that is too large is cut into parts as before.

Leaders answer only their own ranking. So they are priced at the whole summary's cost and a little more, and only the
price of overflow makes the search take them. They are stored as the sparse cells of a top-k: a column over every group
that ever led would grow with the square of the history when leaders change.

## Predicting a top-k's history

It was 32 to 109% too high. We had blamed that on not knowing how often leaders change, and much of it was something else.

| Change | `topk(10)` | `bottomk by (region) (2)` | `topk by (service) (3)` |
|---|---|---|---|
| A dictionary for each tile, at worst | +109% | +32% | +72% |
| One dictionary for all tiles, pruned as they age out | +44% | +19% | +54% |
| Cells at their real size, and a sample of how many series the groups have | +35% | +8% | +1% |

Small services had been counted as having k series: 96 cells a pane, where there were 66. What is left in the first column
is the labels of 124 series, of which 22 led. We kept that. A guess at the turnover would be under on other data, and
measuring it needs the whole fleet's ranking at many times.

## Empty panes

Engines held 0.6 to 1.1 GiB for dashboards whose metrics were nearly all absent. Their 5.6 million panes each had a
56-byte header. One shared empty pane left 242 MiB, and dropping the spare capacity of each tile's list left 145 MiB.
