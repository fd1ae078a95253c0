# Planning for sizes that nobody knows

## Problem

An empty cluster measures zero, and an offline check measures nothing. The size that is assumed decides whether a plan
is admitted, and what is set aside for it. Too low, and a summary is outgrown at the first write. Too high, and ordinary dashboards are refused.

## Admit on a small guess

A fixed generous factor cannot suit both 5 queries and 900: a group costs 69 KB a day on an engine, and one engine
has a few GiB for a generation. So admission uses a modest guess plus a quarter. What happens to the room that is left
is in [shared-room.md](shared-room.md).

Handing out everything would block the next install, so a generation's share of each budget is fixed at under half.
The cost is that one plan can never use more, even when nothing else runs.

## Is every metric on every host?

Measured on 548 aggregating expressions from 21 public dashboards and rule files, for 40,000 hosts with default budgets:

| Assumption | All files in one plan | Each file alone | 200 synthetic panels |
|---|---|---|---|
| On all sources, else raw or refused (31f0f70, with later pricing) | 411 | 424 | refused: 66 GiB of 63 |
| On all sources if there is room, else on 250 (36799e0) | 528 | 541 | fit |

The guess that failed was that the first row is the honest one. It gives etcd 40,000 members, and sends the query to raw
for good. If a lean reservation is outgrown, the query also ends in raw, and the next plan has a measurement. So lean
never serves less, and the report says where it was used. Assuming 250 sources everywhere was rejected, because
`sum by (host)` would then be reported at 250 groups with room for 40,000 standing idle.

## What may go to raw, and what is refused

Sending whatever does not fit to raw would make every plan fit, and hide the cascade that admission exists to catch.
Refusing everything would reject a folder of dashboards for one per-host panel. The line is whether a summary reduces
anything: one that keeps every series, or a few groups for each source, may go to raw with a reason. Anything declared,
and any other aggregation, must fit.

## A guess must not cost a filter

Counting expressions from the planner's report hid a failure. Sent as Grafana sends them, to a small empty cluster with
all 21 files installed, only 476 of 548 were served: the report said `summary`, with a note that filtered requests were
raw. Assumed sizes had filled the engines' 4.5 GiB, while the engines really held 565 MiB. Lean did not help, because
a small cluster has fewer than 250 sources. A third guess, an eighth of lean, now comes before any filter is dropped
(d8b2dcb), and the same run served 541, and 547 once histories allowed for long steps.
