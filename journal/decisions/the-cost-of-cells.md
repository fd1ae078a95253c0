# Placing by the cost of cells

A cell is one group of one pane.

## Problem

With 500 teams and the service dashboard on 250 measured hosts, 13 summaries were 9.7 million of the plan's 13.1 million cells a minute. They keep `le`, `route`, `region` and `service`,
and four keep `pod`, so an agent has as many groups as series. Nine were the windows of one table, which is read for one service at a time.

The planner could already [ask that service's agents](storing-or-asking.md), but priced that above 3 cores whatever the fleet, so it did so only for lack of room.
Its estimates could not have told it better. They left out keys, caches and calls above the agents, and sheets on them. On 125 hosts they said 0.05 cores for an aggregator that took 0.23, and 0.02 for an engine that took 0.13.

## The estimates

These were fitted to one minute's profiles of that cluster, with an earlier profile of the 50 panels on 100 hosts as a second point.

| Cost | Value | Before |
|---|---|---|
| An aggregator asks one agent for one pane, and caches it | 17 µs | 5.4 |
| A cell received | 0.4 µs | About 0.13, by its bytes |
| A cell of a merge's result | 1.8 µs | Nothing |
| An engine's pane, blank or not | 30 µs | 5.4 for each sender |
| An agent's series and groups, where sheets serve | A quarter of the benchmark's | All of it |
| A cell that an aggregator sends | Its value | Its value and its key |

The first version charged these for all declared groups. That refused the simulation's query of 20 million declared groups, and would have refused any user's generous ceiling
that an earlier release admitted. On a running cluster they are now charged for the measured groups.

## The price of asking

For a measured summary it is now the requests' wait, at the rate at which reads are priced, and the agents' work for one open dashboard. A summary under 0.02 cores in all is simply stored, so small clusters ask no more than they did.

| Price | Panels that ask, of 26 | Cells a minute, 250 hosts |
|---|---|---|
| As before | 1 | 13.1 million |
| The usual wait of a request | 7 | 3.8 million |
| Three times that, for its slowest agent. Chosen. | 4 | 4.4 million |

The three more panels of the second row save little, and an asked answer is up to 30 s further behind. A run whose engines were short of disk showed the cost: it asked for 64% of that dashboard's requests,
whose p99 was 607 ms on four shared cores, beside 164 ms for the teams' stored panels. The factor of three is a judgement.

At 40,000 hosts, a summary of 600,000 groups now keeps its 32 widest services and asks about 68 agents for any other. Those 32 have most of the pods, so the saving there is far under that on 250 hosts, where no service is wide.

## Runs

All had four cores of a busy machine, full hosts, ten minutes of history, one aggregator and two engines, and each is one run:

    terrace-fleet run --hosts 125 --company 500 --owners 0 --own 0.6 --teams 0.3 --history 10m --rate 30 --aggregators 1

| Run | Outcome |
|---|---|
| With turns and the first price of asking, the old estimates, and engines short of disk | Whole after 342 s, service dashboard included. All 2,744 answers were right. An agent took 196 ms a minute, the aggregator 0.25 cores, each engine 0.16, and the controllers 0.28 and at most 322 MiB. The p99 was 596 ms, and answers were 29.5 s behind at p99. |
| The final prices, ample disk, and the cores shared with other tests | Stopped at 1% of the history after over three minutes. The aggregator was at its ceiling with a full cache, and agents sent six times their steady traffic. |
| The same on 60 hosts | Active within about two minutes of being staged, and stopped at 39% to free the machine. |
| With 500 owners | Stopped after about 20 installs in three minutes. Each install measures every agent, beside a fold's measurement of 0.2 s an agent. |

[A later entry](a-cohort-of-punctual-hosts.md) traces the stop, and runs these prices to the end. The gains of turns and of asking were not timed apart: the tables of cells and partitions are the planner's own.

The final estimates for 125 hosts, beside one minute of the first run. They were fitted to that minute, and its plan asked for more, so this is no independent check.

| | Estimated | Measured |
|---|---|---|
| A mean agent's evaluation, ms a minute | 63 | About 50, and 15 of garbage |
| The aggregator, cores | 0.22 | 0.23 |
| An engine, cores | 0.11 | 0.13, with requests |
| Into the aggregator, MB a second | 1.9 | 1.3 |
| From it to one engine, MB a second | 0.45 | 0.29 |

**The next limits,** argued from the second run's profiles. A staged generation's first pull is of all its recent panes at once. With two generations those overflow the aggregator's cache of each agent's panes, so a late host has its whole shard asked again.
An agent then evaluates its whole round for each such call, since so long a round is too large to keep. And about 1,000 summaries of shared metrics go to every agent, half of them for lists of services that it does not run.

**`plan check` with no cluster,** for 10,000 made-up panels of 500 services: 10 processor-seconds if six in ten shapes are by host, and 15 if all are. Both fit. That was before the final prices.
The first took 12 s before this work, and fitted too. So the report of a refusal after 80 s, whose files were not kept, was not reproduced. The second was not run on the old planner.

**Not built:** keeping one service's summary while it is viewed, which needs a rollout for each first view; and coarser panes for tables, which would put them over 30 s behind.
