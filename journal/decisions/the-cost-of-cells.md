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

**Not built:** keeping one service's summary while it is viewed, which needs a rollout for each first view; and coarser panes for tables, which would put them over 30 s behind.
