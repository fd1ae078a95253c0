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

[Cortex has no snapshot](half-a-write.md#cortex), so its selectors still go apart, which keeps each answer that it gathers in memory smaller.

## Late samples

The TSDB shows an out-of-order sample as soon as it is added. We had stated that as a limit, and thought it rare. Then the history checker found a p99 of 6.41 for 0.33:
[a wrong clock](wrong-clocks.md#the-head) had made every live sample late.

| Option | Verdict |
|---|---|
| Reads and late writes exclude each other | A read streams to its client, so a slow one would stop writes. Not built. |
| A read waits for the late writes in progress | Later ones would still show, since late chunks are fetched series by series. Not built. |
| A late write announces the times that it adds, and a read skips those of writes that had not ended when it began | Chosen. The store adds only at free times, so skipping them gives exactly the earlier state. |

A write with one late series used to be two transactions. Announcing the part that is in order does not work, because the TSDB accepts a repeat of a series' newest
sample without saying so, and hiding that would hide an acknowledged sample. So the whole write now takes the late path, and is compared with the store first. What that costs such a write was not measured.

An announcement is 32 bytes a series, and lives as long as the reads that overlap it. Past 128 MiB the read fails, and the write goes on.

The client also cut a write of over 3 MiB after any series, as it did an agent's batch of many scrapes. It now cuts between sources, and then between times.

A loss of power can still keep part of an unacknowledged write, since it spans several records of two logs. Its agent sends it again.
