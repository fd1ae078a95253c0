# An aggregator that has lost only some of its links

## The problem

One aggregator of three could reach neither agents nor the raw store, but still answered pings and reported to the controller.
With 12 engines, summaries could not serve 106 of 164 queries in 170 s, for the whole fleet. Killing that aggregator cost nothing.
With one engine answers were only 10 s older, which is why small tests had missed it.

Two things multiplied. Every round began with a shard's first aggregator, and tried the next only after a failure, which took 10 s.
And a failed round was not shared, so twelve engines queued for twelve failures, which outlasts a round's minute.

## Options

| Option | Outcome |
|---|---|
| The controller takes the shard away | Not built. Failing over must work without a controller, and one engine's cut is not another's. |
| The aggregator fails its pings when it finds itself cut off | Not built. It cannot tell its own cut from dead agents and a store that is down, and then all would refuse. |
| Waiters share a failed round | Kept, so that each engine learns the cause. By itself every round would still wait 10 s (argued). |
| Ask the next aggregator as well after 3 s, and stay with the one that answers | Kept. Three seconds is what a dead machine costs. |
| Go back to the first choice on a timer | Not built: each try would cost a round 3 s. A trial round in the background costs none. |

The wait grows to one and a half times the last round, so an overloaded fleet is not asked everything twice.

## What further cuts needed

`test/simulation/cuts_test.go` cuts one node of each role off from one other role, in each direction. Failing over in rounds is not enough for these:

| Cut | Why not | Remedy |
|---|---|---|
| Only the store, while a source has two writers | Rounds need no store, and pass. Panes do. | A slow stand-in has the store probed, and the round's reply says that it is lost. |
| In the middle of a pull | The pull hangs for minutes, and the next round may be 15 s away. | A slow live pull starts a round, and pulls follow a shard that moves. |
| A merger, from the other aggregators | It would take over every shard of its region. | A merger takes over none, and the second try begins with another merger. |
| From its agents | It reports them as late, and an operator could then remove healthy agents. | The controller goes by the aggregator that last completed a round. |

At first a shard's pulls also began again when it returned to its first choice. That throws away a sound substitute's work, so now they finish.

## Result

Real processes on loopback, with packets dropped by nftables: 12 engines, 3 aggregators and 6 agents, and a query each second for 170 s. One run each.

| Fault | Not served from summaries | Worst lag |
|---|---|---|
| Before: no agents and no store | 106 of 164 | 60 s |
| After: killed | 0 of 170 | 20 s |
| After: no agents and no store | 0 of 170 | 22 s |
| After: no store, and one agent gone | 0 of 170 | 20 s |

With the hedge, the trials and the shared failure taken out together, five of the simulation's seven tests fail. The parts were not timed one by one.

## A link that drops only large packets

With a wrong MTU, pings and rounds pass and panes do not. To an engine that looks like an aggregator with slow agents.

| Option | Outcome |
|---|---|
| Pad each round's reply | Not built. It costs every round of every shard a jumbo frame. |
| Ask the next aggregator too when a pull is slow | Not built. Under overload every shard would be evaluated twice, and trial rounds would move it back. |
| Have a slow pull's aggregators echo 16 KiB | Chosen. An echo takes no work, so one that is only busy passes. |

The first version waited 3 s before the echo and 5 s for it, and left the shard's move to the next round. The simulation's pane was then 15 s late, where 5 are allowed.
Routing pulls around the aggregator at once made that 8 s, and waits of 1 s and 3 s make it 4. At most two aggregators count as choked, since more suggest that the caller's own link is full.
This was tested with held replies in the simulation, and not on a real link.
