**Replaced.** This entry is about a mechanism that is gone. Its subject: cortex as the store.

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

**Cost.** A raw read of a day is 13 requests to each ring, one after the other, and Cortex's limits on a query apply to each. History with over 8 samples a second gets a 400 for the rest of each two hours (`TestCortexTakesHistoryOfAnyDensity`, expected to fail).

## Cortex's own API, after the second sending

That API is not cut by blocks, so the second sending of a day of seconds still hid most of it from `raw_query`, with no fault at all. The independent check of restores found that.

A series with over 60,000 samples among the last four hours' late arrivals now goes again only after four hours, when each replica has moved the first copy to blocks (`agent/twice.go`).
What a read lacks of it goes at once. Leaving its second sending out would have been simpler, but would have left such series open to the loss in compaction.

`TestALongSeriesGoesAgainOnlyOnceTheFirstHasMovedToBlocks` shows the rule. With the finder's script on real Cortex, `raw_query` had 20,464 of 86,000 samples before, and all after. No real ring was left to run for the four hours: `TestCortexsOwnAPIShowsADayOfSecondsThatWasSentAgainAfterItsBlocks` flushes one between the two sendings.

At first that read took portions of several series, whose selector matched the whole metric. The independent check of the fix saw 100 series read 60 times over. Each is now read alone (`TestLongSeriesAreReadBackWithoutTheirNeighbours`).

**Cost.** If two replicas drop a chunk of such a series, reads can lack it for four hours. The other series of its source go a third time.

## Dense series that are live, or loaded directly

One chunk of late samples that spans a block joins all the live ones in a chain, so no limit on late samples keeps a series of 10 a second safe.

A chunk whose count has wrapped still shows its first samples. So a reader looks at the pace of every series in an answer, over each run of 8 samples. If the span could hold over 60,000 at that pace, it reads it again in halves.
`TestCortexShowsADenseSeriesThatWasSentTwice` got 6,454 of 71,990 samples before, both for a live series and for a late one.

Refusing live samples past the limit would be sound for a source with one agent. It was not chosen: it drops a sixth of a 100 ms scrape for good, with no fault, and does nothing for direct writes.

**Cost.** A series with such a pace, even in a brief burst, makes up to 31 reads of each block.

**Left.**

- Late samples past the limit are lost when Cortex writes its blocks. The limit misses direct writes, and a series that is dealt to over eight agents a few samples at a time. `TestCortexKeepsADenseSeriesThatWasLoadedTwice` is marked as expected to fail.
- A read is still short if the wrapped chunk shows no quick run, or if the series has over 145 samples a second. The independent check of this fix got 664 of 66,200 samples from a series that began slowly (`test/known/cortex/quickening-series-cut-short.py`).
  The only other sign of a wrap is a gap, and every series that ends has one. Reading each gap again would take up to 16 more requests a block wherever pods churn.
  Refusing such a series' out-of-order samples would leave the likelier trigger, a repeat. Neither was built.
- Cortex's own API is short after a resend, a sender's repeat, or history that is dealt to several agents or loaded newest first (`test/known/cortex/raw-query-hides-history-loaded-backwards.py`).
