# Work that can wait has the spare cores (25.1)

## The problem

[Late summaries' queries yield](fallbacks-yield-to-live-panes.md) to live panes, since they have a dated answer to turn to. Other work did not give way:
unplanned queries, reads for the Prometheus engine, and measurements. A study of large failures saw `auto` measure the fleet again and again while a region was
cut off. People also send most of their unplanned queries just when dashboards are late. Background mends did wait, but for as long as any summary stayed late, which can be for good.

## Options

None of these was measured against another. They were judged by what each does in the cases named.

| Option | Outcome |
|---|---|
| Refuse that work too, for 20 s after any read for a pane | Rejected. A large fleet always has some stand-in, so one late summary would refuse every unplanned query on its holders, on a store that is nearly idle. |
| A lane with one slot while live work runs | Rejected. On a node with one or two cores that is half of it. Reads and queries also have two queues, and so would have two budgets. |
| Wait until no live work is under way | Rejected. On a large node that moment may never come. |
| The cores that live work leaves, and a fifth of one if it leaves none | Chosen. An idle store serves at full speed, and a full one gives up little. The fifth is what the scheduler already left to work that is outranked. |

## The design

`schedule.Spare` is a raw node's one budget. Reads for panes and writes that wait for a place are counted as they come and go, so no timer says how long a
node is needed. Every turn at the priority `Background`, in the queue for reads or in that for queries, is first admitted there.

The sender says only that its work can wait. An engine does so for wide queries while its live panes are late, and keeps those off the agents. The controller does so
for a measurement while most engines are late, and then changes nothing for `auto`. One engine that is cut off must not hold up the cluster.
Queries of a few hosts, and evaluations of rules, keep their own lanes.

There is one signal, `Collector.LivePanesLate`. It turns false after five minutes of completed rounds, so everything that waits for it ends.

## Work takes time in the simulation

`TestLagReturnsToNormalUnderSteadyQueries` gives each process two cores, and charges work inside the turns that the node itself gives out. A cost in the network
would have been simpler, but a node's queues would never have seen work last, and their order is what is being tested.

It took three tries to get the costs right.

1. With cheap writes every seed was fresh within 5 s, so the test could show nothing.
2. With a fixed second for each read, 6 of 10 seeds stayed late for minutes. That looked like a new collapse. The time of each core, by caller and priority, showed engines'
   urgent reads taking 48 core-seconds in every 30 s. Those are the probes for a silent store, which select nothing and cost a real node next to nothing.
3. With reads charged by their span and probes free, 4 of 100 seeds missed a limit of 90 s from the end of the faults. All four had two faults in a row. In the seeds whose senders were then timed, backlogs took up to 131 s.
   The limit became the one that is promised: a minute from the end of the backlog.

**The test passes without yielding and without the spare cores,** in 20 seeds of 20. They only shorten the backlog: in the 13 seeds that have one, from 62 to 53 s on average.
The lanes alone keep queries to two or three turns, and eight hosts bring too few stand-ins to feed a collapse. So it guards against work that never ends or keeps
coming back, and only runs on real processes show a collapse.

## Not done

- An engine goes by its own panes. One that holds no late summary sends its unplanned queries as usual.
- A summary that is being built again, after the loss of both its holders, is not late. Its queries go to the raw nodes in their usual order.
