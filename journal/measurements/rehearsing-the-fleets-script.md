# The fleet's script, rehearsed for 0.5.0

This round changed things that [the script](../../docs/fleet-run.md) rests on: agents' certificates name their sources, a store on an empty folder needs `--new-store`,
and raw nodes need `draw=true` after a restore. So the script was played whole before any machine is borrowed. It makes no restore, so the last was not exercised.

It was the example kit, 8 hosts in four regions, on 4 cores of a busy machine, just before 878e011d. The two runs overlapped.

| Kit | Steps failed | Wrong answers | Targets met | Missed |
|---|---|---|---|---|
| As it is, without certificates | 0 | 0 of 5,254, with the data of 3,907 compared | 55 | 6 |
| With `terrace certs --sources any` | 0 | 0 of 5,254, with the data of 3,905 compared | 54 | 7 |

Nothing needed mending. Four misses of each run follow from its size: it sends few queries, it drew no graph of a week in two steps, and its one paused agent is an eighth of the fleet, which sets the acknowledgements' p99.
Two more are the planned queries' p99 beside the teams' dashboards: 15 to 67 ms, against 5 ms when calm. In the second run agents also took 3.2 times their calm cores in one step. None of those three was traced.

## What the report does not show

The engine that the step `engine` empties was still not ready when the run ended, over two minutes later. It was copying from the other holder at 1 to 4 MB a second, on loopback.
No answer suffered, but the two steps after it ran on one engine. [It has since been traced and fixed](../bugs/overload/an-emptied-engine-took-minutes.md). The step should wait for that engine, and report how long it took.

`outside`, a bucket, and real machines were not rehearsed.
