**Replaced.** This entry is about a mechanism that is gone. Its subject: markers, claims and direct writes.

# One batch stopped all of an agent's writes

**Found by** the independent checks of the write path and of Cortex. It had been known by reading.

**How it showed.** Every write to the agent got 503, also after a restart, following any of these:

| Trigger | Cause | Fix |
|---|---|---|
| 20,000 histograms, to an embedded store of 256 MiB | The store answered 413, and the agent sent the same body for ever. | A failure from which the store kept nothing decides the batch. The sender gets the 413 or 503. |
| One scrape, 45 hours late, on Cortex | The check for conflicts read the host from then to the present, which was over 256 MiB. | Old samples are compared at their own times. A read that is too large is halved, in time and then by series. |
| 10,000 series with long label values | The selector was 1.2 MB, and Cortex takes 1 MiB. | Lists in a selector are bounded. |
| A repeat of 10,000 gauge histograms, or a replica's clean restart | Cortex pads such a histogram, and then answers 400 to its repeat. Each series needs an answer of its own, which took 2N pushes and 2N reads in turn. Each attempt timed out and began again. | The parts are sent 16 at a time with no further read, and what is confirmed is kept for the next attempt. |

**The rule behind them.** Only a store that is unavailable may stall the writer. If it rejects a batch in doubt three times and takes a marker,
the batch is given up, and its times are refilled. That covers the causes that nobody has found yet.

Two shorter fixes are unsound. Halving a batch on a 413 lets readers see half a write. Skipping the samples that a read shows acknowledges what one replica alone may hold.

**Tests.** `TestAWriteThatIsTooLargeForTheStoreStopsNoOther` and `TestABatchThatTheStoreKeepsRejectingIsGivenUp` in `internal/role/agent`, and `large_test.go` in `internal/storage/rawclient`.
The first showed that a power cut could lose the record of a refusal, so that the batch was stored after its 413. Such records are now synced.

**Cost.** A request that the embedded store has no memory for gets 413, where it was cut before. A write with refusals takes one more sync.
