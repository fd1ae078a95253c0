# Cortex lost samples of a series with over 65,535 late ones

**Found by** the independent check of the clients.

**How it showed.** A day of one-second history went through an agent. Two minutes later raw counted 20,464 of its 86,000 samples, with no warning.
Two hours at ten samples a second were lost for good: the blocks had 6,454 of 71,990.

**Cause.** Cortex 1.21 keeps late samples in chunks of 120. When it reads them, or writes them to a block, it merges each chain of overlapping chunks into one, whose count is 16 bits.
The agent's [second sending](late-samples-lost-in-compaction.md) makes such a chain. So does a resend, a sender's repeat, or history that is loaded newest first.

**Fix.** No chain is asked for that could be so long.

- Reads are cut where Cortex's blocks of two hours begin, over the last 64 hours (`rawclient/blockwise.go`). Markers, and stores that stream, are read at once.
- An agent refuses samples over 50 minutes old that would give a series over 60,000 in one block (`agent/dense.go`).
- For a source that it shares or is refilling, it counts in the store, if its own share is over an eighth of that or the samples come that quickly.
- A series may be denser if it is live, or comes from the embedded store. Only the last 60,000 of each block are ever sent again, and answers warn if that leaves any out.

The independent check of the first fix showed the need for those two: it counted only the agent's own copy, and let a resend through whole. Both lost the same 65,536 samples.

| Not chosen | Why |
|---|---|
| Only leave out the second sending | Any other overlap makes the same chain. One chunk that holds a new sample and then an old one is enough. |
| Cut a read only if its answer looks dense | The count wraps, so the answer can have few samples of that series, or none. |
| Refuse live series too | They are in order, and safe unless they are sent again. |

**Tests.** `TestCortexShowsADayOfSecondsThatWasSentTwice` on real Cortex, `dense_test.go` in `internal/role/agent`, and `TestExcessCountsWhatIsInTheHeadAndOnDisk`.

**Cost.** A raw read of a day is 13 requests to each ring, one after the other, and Cortex's limits on a query apply to each. History with over 8 samples a second gets a 400 for the rest of each two hours.

**Left.** A live series with over 9 samples a second that is sent again for hours, as to an emptied replica, can be short in reads until the next blocks are written.
Cortex's own query API is not cut, and still shows the first symptom. The limit misses direct writes, and a series that is dealt to over eight agents a few samples at a time. `TestCortexShowsADenseSeriesThatWasSentTwice` is marked as expected to fail.
`test/known/cortex/raw-query-hides-day-of-seconds.py` shows what Cortex's own API lacks.
