# The drill-down (24.3)

On-call goes from a service to its hosts and pods. Those queries are in no plan, or the plan serves them by agents. Three things were asked of them:
installing a query never slows it, a query of one service costs in proportion to that service, and one estimate chooses the route.
All figures are from a machine that had other work, and none is from a real fleet.

## A cluster's exporter

The case is a join within kube-state-metrics, on 15,000 pods, drawn for an hour on two cores. It crosses sources as far as the planner can tell, so the engine
joins two summaries of 15,000 series each. Those panes outgrow the 6 MiB of an evaluator's call. So the call was halved until it fitted, and each try scanned all the series again.
Once the query was installed, the agent and its stand-in both did that, and nothing was kept for a refresh.

| Change | Acts on | First drawing before and after | A refresh before and after |
|---|---|---|---|
| A raw node gives one large source at a time the 64 MiB that a whole request may take | Not installed | 4.0, 4.4, 5.2 s; 0.6, 0.7, 0.6 s | 0.3 to 0.4 s; 0.3 to 0.5 s |
| With that, a call that is too large for up to eight agents goes to the raw nodes, and the engine remembers it for 10 minutes | Installed | 5.7, 6.4, 6.2 s; 0.8, 0.9, 0.9 s | 4.8 to 5.8 s; 0.4 s |

The builds ran in turn, three times each. `source=store` took 0.6 to 0.8 s throughout. So the first drawing still costs 0.2 to 0.3 s more once installed, which is the agent's one try.

**A wrong guess.** The profile showed only scans, and that was taken for a join that no span could fit, halved seven times in vain. A rule that gave up at once on such a join
changed nothing: 6.2 s for 6.1. The refresh gave it away, since it took 0.3 s from panes that had been kept, so the pieces had succeeded. The rule was taken out.

Sending every query of a few sources to the raw nodes first was rejected. The plan gives such queries to agents to keep them off the store, and nearly all of them fit.

## One service on the raw nodes

A raw node cuts all of a log's sources into batches. In the tail, a source without the service costs a look-up in a map. In a block, each batch reads the postings of all its hosts.
Now the index first names the sources that have the series, if each selector lists values of some label, the log has 1,000 sources, and the query reads blocks.

`BenchmarkOneService` draws an hour of a service with 20 hosts. Each host has 100 series, so 8,000 of them have as many as 530 real ones. Each cell is one run of 30 queries, in milliseconds.

| Hosts in the log | Blocks, before | With the list | Tail, before | With the list, not built |
|---|---|---|---|---|
| 20 | 8.5 | 10.6 | 6.6 | 6.0 |
| 2,500 | 12.2 | 11.3 | 6.3 | 8.8 |
| 8,000 | 36.5 | 14.4 | 12.6 | 27.6 |

The list made the tail slower, so a query of the tail alone goes without. One that reads both pays that price for its tail.
A selector that only looks narrow, as one route of all hosts does, went from 14.6 to 17.5 ms on 2,500 hosts, and from 166 to 188 on 8,000. The log of 20 hosts gets no list, so its difference is noise.

## One service on the agents

A query that is slow on the raw nodes went to all agents, however few had its series. Each was called, and the estimate divided the work among all of them.
The engine now asks the store's index for the sources, once the estimate says that agents could gain at all. It divides the work among those, and asks only them if they are under half of the fleet.
So one estimate chooses among the raw nodes, some agents and all agents. `TestASlowQueryOfOneServiceAsksOnlyItsAgents` checks the answers and the lists. **Its gain was not measured,** since the route needs 200 agents and a query of over a second.

## Not done

- **That no route is over twice as slow as the best is not shown.** Agents must still be 20 times quicker by the estimate, a margin that stands for merges and the slowest agent. Only a real fleet can say what it should be, or whether all agents ever win.
- A query that the plan serves by agents does not go by the estimate. With more than eight sources it is still halved.
- A join that stays within a large source gets no more memory, and is still halved before the Prometheus engine takes it.
- A second large source at the same moment is halved as before.
- A query with `@ start()`, `@ end()` or `info` gets no list of agents.
