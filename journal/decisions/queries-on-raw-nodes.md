# Queries run on the raw nodes

## The problem

After a restore or an upgrade every graph is raw. On busy machines planned queries then passed 30 s, or were refused. The guess was that an engine of 2 cores has too few slots,
holds one while it waits for the store, and learns wall time as cost.

To see it, a cluster with no plan and 12 full hosts was pinned to 2 cores, and asked 24 of the dashboard's queries a second for 45 s. The machine's load was 70 to 90. Each row is one run of 1,116 queries.

    terrace-fleet query --url URL --rate 24 --duration 45s --longest 30m --log DIR

| Build | Refused | Timed out | p50 | p99 | Processor, engine + raw node |
|---|---|---|---|---|---|
| 87e61295 | 278 | 16 | 22 s | never | 61 + 61 s |
| The same with 16 times the slots | 0 | 8 | 3.6 s | 25 s | 68 + 47 s |
| Evaluated on the raw node | 0 | 0 | 0.24 s | 1.0 s | 20 + 50 s |

**The guess was the smaller cause.** Both cores were nearly full with any number of slots, since a query cost over 100 ms. Profiles showed three parts:

- The raw node decoded its tail, and then encoded it as Prometheus's chunks to send it: 43% of its time went to encoding alone.
- The engine decoded those, and ran the Prometheus engine: 70% of its time.
- To count `sources_behind`, each query read the samples of every suspect again: 25% at first, and two thirds of all in the last row. Just after a restore, all hosts are suspects.
  Now only those that have written since the last round are read.

## Where a query runs

| Option | Result |
|---|---|
| More slots, or giving one up while waiting | The second row. |
| All agents | [It collapses](unplanned-queries-stay-on-the-store.md), and after a restore they give no panes while they mend. |
| Aggregators' stand-ins | Not built. They would still have the samples encoded and sent. |
| The raw nodes, with the agents' evaluator | **Chosen.** One call to each log, whose reply has the position and the gaps. The engine's part is the code that finishes a query on agents. |

The agents have far more cores than the raw nodes, so they are still quicker for a wide query on a large fleet. The raw nodes are asked first, and reply with an estimate if they would need over a second.
The engine then knows what the query costs an agent, and keeps all such queries within 2% of its core, of the 5% that it allows. So its allowance does not run out, which is what started the stand-ins before.

## Knowing the cost

| Option | Result |
|---|---|
| Remember what the same text took | That is how the engine refused queries for "1m31s" after a slow bucket. It also knows nothing of a first asking. |
| Count series in the index | Not built. A tail is empty just after a cut, a block's index must be fetched, and the cost of `quantile_over_time` is not in what it reads. |
| Take the sources in the order of a hash, and scale up the first batches | **Chosen.** The work is not wasted, and a busy machine counts as slow only while it is. The costliest batch is left out, since one source can be larger than all the rest. |

With one huge source there is nothing to scale. At first such a query was taken to need as long again as it had had. That served the newest first, and at three times the node's capacity queries took over 46 s in
`TestUnderOverloadEachQueryIsAnsweredInTimeOrRefusedSoon`. They now go in order of arrival.

### Cold blocks (24.2)

After a restart, a graph of 2,000 hosts over 120 days was refused as taking 11 minutes, and `source=store` drew it in 2 s. The four batches behind that estimate
took 2,531, 2,804, 5 and 274 ms. The first two, one for each worker, had waited for the same blocks to be opened. Only one was left out as the costliest.

Batches that begin before any has ended now count for nothing in the estimate. Of the later ones the costliest are left out, up to one for each worker and
at most half, since a cold page can hold up every worker too. A first batch has one source and not two, so that a refusal comes no later than before.
A median was the other option. It would never see the heavy tenth of a fleet.

The graph is now drawn, in 16.8 s where `source=store` took 3.5, in one run on a busy machine. That gap was not traced.
A log with no more sources than the node has cores, and four, gets no estimate, so a costly query of it runs until its timeout.

## What each change gains

These are on 100 full hosts with 75 minutes in the tail, on a busy machine. Each pair ran one after the other on the same data.

| Change | Measured on | Before | After |
|---|---|---|---|
| A series' floats are read in one call, and not decoded twice | An hour's p99 by service, once | 1,548 ms | 456 ms |
| Chunks of blocks have a decoder of their own | `BenchmarkChunkOfFloats`, for a sample | 31 ns | 14 ns |
| A native histogram's resets are found once, and not in each window | An hour's native p99, once | 527 ms | 114 ms |
| A decimal keeps its units from cell to cell | The raw node's time for the five busiest hosts, twice | 230, 228 ms | 135, 125 ms |
| Histograms are not copied, and their counts have a short way | Its time for the native p99, twice | 379, 357 ms | 316, 316 ms |

The first row's earlier run also came just after the load, when hosts were still suspects, so it overstates the gain.
Decoding cells without a branch was a wrong guess. Each cell then waits for the length of the one before, and counters took 15 to 20% longer.

## Beside VictoriaMetrics

[The manual](../measurements/figures-of-the-parts.md#unplanned-queries-beside-victoriametrics) has the figures, which are from before the last two changes. **Both targets for held-out queries are missed:** 1.4 to 1.6 times its speed for 2, and one slower query.
Asking all agents had given 0.7. Nothing was tuned on that set, but its times were seen once before those two changes.

- A third of that set takes VictoriaMetrics under 10 ms, and Terrace 4 to 6. Such a query has two hops, and some 20 batches that each build their own panes.
- Sums of native histograms spend half their time decoding and allocating. Reusing that memory, as agents do, is the next step.
- An hour's p99 reads 50 million samples in 260 ms on six cores: 30 ns each, where about 7 should do. A query of the last minutes also decodes each chunk or segment from its start.

Not measured: the choice of agents on a real fleet, since it needs 200 of them, and any figure at 40,000 hosts.

## What it costs

Raw answers now lack Prometheus's notices about single series, as those from summaries do. The raw nodes do the evaluating that engines did, though that is less than they spent on sending the samples.
