# Native histograms were read without their empty buckets

**Known from** the work on [native histograms](../../decisions/native-histograms.md), and then tried beside a Prometheus server.

**How it showed.** Prometheus takes the zero bucket to begin at 0 if a histogram has positive buckets and no negative ones, even if those are empty. Terrace dropped all empty buckets.
With a zero threshold of 0.25, and every observation in the zero bucket, `histogram_fraction(0, 1, h)` gives:

| The sample, as written | The engine on that sample | A server | Terrace |
|---|---|---|---|
| Two empty positive buckets | 1 | 1 | **0.5** |
| No buckets | 0.5 | 0.5 | 0.5 |
| No buckets, and a later sample has one | 0.5 | 1 | 0.5 |

Only the first row is a bug, since exact means the engine's answer on the raw samples. In the last, the server's TSDB has padded the sample, so its answer changed when the later one came.

It takes a sender that writes a side with empty buckets alone, which a scraping Prometheus never does, and a function directly above the selector: `rate` and `sum` drop empty buckets in Prometheus too.
`changes` agreed with the server in all five layouts that were tried, one of them with empty buckets that moved.

**Cause.** The raw store pads each sample with the buckets of its neighbours in a chunk. A read cannot tell those from a sender's, so both went.

**Fix.** Such a side keeps one empty bucket, always in the same place, with a count of -0 (`native/empty.go`). A TSDB keeps those bits, and pads with 0, so a read can tell the two apart.
The place never changes, so a chunk is coded again at most once for it.

On a ring of three, 48,000 late samples took 4.5 s to write with no buckets, 6.4 s with empty ones, and 8.6 s with the two mixed. Reading each took under a second.
Those are single runs on a busy machine. All 144,000 points were right from summaries and from raw, also after a rolling restart and after a flush.

**A first attempt, which was undone.** Such a side kept one empty bucket, stored past the last that can hold a number, and as far past as the sample's time said. Padding copied it to the neighbours, but not to their own place, so a read could drop it there.
Answers were then right: the first row read 1 from summaries and raw, and so did 9,600 samples of mixed layouts on the embedded store and on Cortex, half of them out of order.

But each sample brought a new bucket, so the store coded its chunk again for each, and for late samples at every read. Writing 150,000 late ones to Cortex beside three readers, and reading them back, took 328 s, where the same without the bucket took 37 s.
Those are single runs on a busy machine. After a restart, one query of them all did not end in 60 s. It also made counters liable to [the padding that tears Cortex's log](../../replaced/cortex-tears-late-histograms.md).
One sender's layout could thus stop a store, to mend a value inside the zero bucket.

**Not chosen.** A mark in the zero threshold or the reset hint would show other readers of the store a changed value, or a reset.

**What remains.** Samples that an earlier release took, or that were written straight to Cortex, have no mark. `TestEmptyBucketsThatAreWrittenStraightToCortexCount` is marked as expected to fail.

A sum of histograms with unlike zero thresholds can depend on the order of a Go map inside the Prometheus engine. Summaries leave those groups to raw, which varies as Prometheus does.
It also depends on the order of the series. The independent check of the clients once saw a p99 of 393 on Cortex and 40 from a server; its data were not kept. The plain engine, given three histograms with thresholds of 0, 0.001 and 40
in all six orders, gave 40 in three and 253 in the others, where it counted one bucket twice. A server's order is that in which it met the series, so no store can match it.

**The oracle.** The random test's oracle had kept an empty side by Terrace's own rule. It now has Prometheus's two ways to take a sample in: compacted, as by a scrape, or as it was sent.
A quantile or a fraction of a stored sample is held to the second, and all else to the first. Where the two disagree on whether samples are equal, or on a count beyond the buckets, the answer must lie between them, and also equal that of the manual's rule.

**Tests.** `TestEmptyBucketsCountAsTheyWereWritten` in `test/histograms`, `TestAnEmptySideIsToldFromPadding`, and the counter in `TestAReadDoesNotTearTheRecordOfALateHistogram`.

**Cost.** Cortex stores such a sample as a histogram of floats, which is larger. Reads of the embedded store pause while late counters with a zero bucket in use are committed, as they did for gauges.
