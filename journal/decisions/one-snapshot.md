# One snapshot for a query's selectors

Two counters were always written together, with one value. An engine's raw answer sometimes gave their difference as not 0, with error 0.
Each selector was a Remote Read of its own, and a write fell between two of them.

| Option | Verdict |
|---|---|
| The store keeps a snapshot under a token, for several requests | State with a lease, and a TSDB querier cannot serve two requests at once. Not built. |
| A new method that takes all the selectors | Each wrapper of the store would have to pass it on, and one that did not would skip its checks unseen. Not built. |
| `Select` only notes its query, and the first use of any set sends all that are noted | Chosen. PromQL makes every `Select` before it reads, so no caller changed. |

The answers come one after the other. PromQL reads out of turn only seldom, as for the parameter of `topk`, and what is passed
over waits in memory, up to 256 MiB. The store also had to change: it opened a querier for each query of a request.

With a write every 10 ms, none of 2,431 answers from an engine in 10 s was torn.

This does not reach everything. The TSDB has no snapshot of late samples. Cortex has none at all, so its selectors still go apart,
which keeps each answer that it gathers in memory smaller.

## Why Cortex still shows half of a write

`TestCortexShowsAWriteWholeOrNotAtAll` is marked as expected to fail. Of 2,317 reads that aimed at the scrape being written, 2 saw a part of it.

A sample in Cortex does not say which write brought it. Take an agent that dies when half of a request is stored, and another whose sender really sent just that half, and got a 2xx.
The two stores hold the same samples. Only a marker can tell them apart, and a marker has times and no series. So if the same host also has an acknowledged write at those times, as with a sender of several queues,
a reader must show the half, hide acknowledged samples, or refuse until the agent is back. The last would end stand-ins for dead agents. A marker that listed its series would be a second copy of each write.

| Short of that | Why not |
|---|---|
| Hide what is newer than the source's last marker | It covers only in-order writes of an agent with one host. It hides direct writes, and a query across the fleet would first read 40,000 series of markers. |
| Read until two reads agree | A write can stall halfway, and across a fleet no two reads agree. |

Two ways were then built as readers of that test, on a real ring. Each asked for the scrape of 1,500 series that was being written.

| Reader | Torn, with one queue | With two queues | With two, and replicas paused in turn for up to 60 ms |
|---|---|---|---|
| Plain | 16 of 1,868 | 10 of 730 | 73 of 1,522 |
| Reads the agent's markers first, and hides newer times | 0 of 804 | 0 of 390 | 13 of 878 |
| Reads twice, and shows only the times that the first read had | 0 of 972 | 0 of 344 | 4 of 758 |

Neither closes it, and each took about twice as long, so neither was kept. A marker of one queue uncovers the time that the other is writing, and a replica can stall in its commit across both reads.
Cortex turns its TSDB's isolation off in its code, with no setting.
