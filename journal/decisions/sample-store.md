# An agent's samples: hourly segments with digests

## The problem

An agent evaluates every pane from its own samples, six times a minute, within 0.5% of a core and 32 MiB.
The first store was Prometheus's TSDB (commit 89873df). It had three faults for this use:

- It cannot replace a value. An agent must end up with whatever the raw store kept.
- It reads through iterators, so a window of 24 hours decodes 5,760 samples of each series for each pane.
- It holds each series of the last hours in memory, whether or not the series still exists.

## Measurements

`go test ./internal/execution/evaluate -run - -bench Agent -cpu 2`: one host of the fleet simulator (1,500 series at 15 s, with
restarts, pod churn and native histograms), 48 hours of samples, and the plan of its 50 panels, which has 70 summaries.
The last two rows are `go test ./internal/storage/samples -run - -bench .`. Both stores ran under the same kernels, at the same
time, on a 32-core AMD EPYC machine that was fully loaded by other work. Trust the ratios more than the times.

| | TSDB | Segments |
|---|---|---|
| One live pane of all summaries | 461 ms | 27 ms |
| The same, without the windows of 6 and 24 hours | 25 ms | 7.5 ms |
| One hour of history | 1.7 s | 0.6 s |
| Check, add and sync, for each sample | 1.8 µs | 1.3 µs |
| One sample 20 hours late | 34 µs | 10 µs |
| Checking a resent scrape 20 hours old | 35 ms | 11 ms |
| Live heap | 7.6 MiB | 1.1 MiB, just after a sync |
| Disk for 48 hours | 82 MB with its log | 44 MB |
| Live heap after a million pod names, 500 at a time | 501 MiB | 4.8 MiB |
| Live heap with 250,000 active series | 199 MiB | 38 MiB |

## The choice

Immutable files of one hour, sorted by the labels themselves, with a digest beside each chunk.

- **No index of series.** A read merges the files of its window by key. Nothing in memory names a series that has
  stopped, which is why churn is flat. The price is that a selector reads the entries of its whole metric.
- **No log.** The agent has one already, and the raw store has everything. A sync only has to name a consistent state.
- **Late samples are not special.** They wait in the head, and the next flush rewrites their hour, copying the chunks
  of other series as bytes.

Two libraries were considered and not built. bbolt has no checksums on its pages, so damage could drop a key or
crash the process, and it reads through a mapping that counts as the agent's memory. Pebble has checksums, but the
store would still need its own chunks, digests and head, and that is most of the code.

## What changed on the way

**Wrong guess: a window's cost is its samples.** The design assumed 1,500 series. With pods that churn, the day's window
held 16,735, and the work for each series weighed more than decoding. See `evaluating-panes.md`.

**Columns.** The first segments (commit 7606731) packed the differences between neighbours. That took 39 MB, but each
edge of a window decoded a whole hour and then searched it for resets: 11 ms of a 50 ms pane. Packing the distance from
a straight line instead takes 44 MB and lets any sample be read alone, so an edge costs a binary search.
Listing a chunk's resets, rather than one flag for them, took a pane from 31 ms to 27 ms.

**The length of a partition** matters less than expected. In one run, a live pane took 32, 28 and 26 ms at 30, 60 and
120 minutes, and the disk held 51, 44 and 43 MB. An hour was kept, because each sync rewrites the current partition.

## What it costs

A flush runs inside the write that fills the head. That is milliseconds for a usual host, and large merges run
beside the writer (`agent-cost.md`). Native histograms have no digests, and are stored one by one.
