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

In that form the test also passed without yielding and without the spare cores, in 20 seeds of 20.

## The backlog of writes

The cause was in the model. A write's cost was charged before it reached the node, so eight senders shared the cores with three queries, where a real node admits only as many writes as it has cores.
No write ever queued there, so none made a query yield. The cost is now charged inside that gate. The test then failed on the unchanged product, in 2 seeds of 34.

| Step | Seeds of 34 that fail | Backlog of seeds 9, 17, 23 and 33 |
|---|---|---|
| Writes are charged inside their gate | 12 and 17 | 229 s, over 300, 221 and 251 |
| A node defers wide queries by itself after writes have queued | 12 | 83, 220, 179 and 161 |
| An engine's second look at suspects has only the spare cores | 12 | 120, 240, 157 and 171 |
| The test keeps to the product's routes for queries that give way | None | 73, 240, 157 and 112 |

Each cell is one run, and runs of one seed differ by up to half. The last step changes only every third seed, so the others were not run again for its row.

- **Fresh panes ended the yielding too soon.** Panes reflect only acknowledged writes, so they are fresh within seconds, while senders still have minutes to send. Queries then had three shares in five.
- **Each raw answer read the samples of every suspect,** to see which had caught up. After an outage that is every host. A suspect that is not cleared in time just counts as behind.
  That change shows no gain by itself above. It was a wrong guess at the cause of seed 12, where those reads were two fifths of the queries' reads, and was kept because it removes that load.
- **The cause of seed 12 was the test.** Every third seed sends all wide queries to the agents, to cover that route, and did so even for those that an engine keeps off them. Their stand-ins took a whole core.

A direct limit on the queries' share of the cores was tried as the check. It was too noisy: 0 to 4 core-seconds in five with yielding, and 2 to 6 without. Dearer writes were tried too, and only overloaded both.
The added check is that a backlog is sent in less time than it took to form. **The product passes 60 seeds of 60, in at most 0.74 of that time. Without yielding, 19 of them fail.** That is now a planted bug.
The newest panes are fresh in time either way, so eight hosts still show no collapse.

## Not done

- An engine goes by its own panes. One that holds no late summary sends its unplanned queries as usual, and only queued writes make a raw node defer those.
- Reads for the Prometheus engine, and the stand-ins of a query on agents, do not defer to queued writes.
- A summary that is being built again, after the loss of both its holders, is not late. Its queries go to the raw nodes in their usual order.

## The planted bug was missed

After the fixes of 0.5.0's bugs, the test missed its planted bug in CI. Its eight tries overlapped, and so covered only seeds 1 to 17.
With the bug, 43 of 175 seeds failed, the first of them 27. Without it, seeds 1 to 60 passed. The tries now share no seed.
