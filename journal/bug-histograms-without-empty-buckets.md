# Native histograms are read without their empty buckets

**Known from** the work on [native histograms](native-histograms.md), and then tried beside a Prometheus server. **Not fixed: an attempt was undone.**

**How it shows.** Prometheus takes the zero bucket to begin at 0 if a histogram has positive buckets and no negative ones, even if those are empty. Terrace drops all empty buckets.
With a zero threshold of 0.25, and every observation in the zero bucket, `histogram_fraction(0, 1, h)` gives:

| The sample, as written | The engine on that sample | A server | Terrace |
|---|---|---|---|
| Two empty positive buckets | 1 | 1 | **0.5** |
| No buckets | 0.5 | 0.5 | 0.5 |
| No buckets, and a later sample has one | 0.5 | 1 | 0.5 |

Only the first row is a bug, since exact means the engine's answer on the raw samples. In the last, the server's TSDB has padded the sample, so its answer changed when the later one came.

It takes a sender that writes a side with empty buckets alone, which a scraping Prometheus never does, and a function directly above the selector: `rate` and `sum` drop empty buckets in Prometheus too.
`changes` agreed with the server in all five layouts that were tried, one of them with empty buckets that moved.

**Cause.** The raw store pads each sample with the buckets of its neighbours in a chunk. A read cannot tell those from a sender's, so both go.

**The attempt.** Such a side kept one empty bucket, stored past the last that can hold a number, and as far past as the sample's time said. Padding copied it to the neighbours, but not to their own place, so a read could drop it there.
Answers were then right: the first row read 1 from summaries and raw, and so did 9,600 samples of mixed layouts on the embedded store and on Cortex, half of them out of order.

But each sample brought a new bucket, so the store coded its chunk again for each, and for late samples at every read. Writing 150,000 late ones to Cortex beside three readers, and reading them back, took 328 s, where the same without the bucket took 37 s.
Those are single runs on a busy machine. After a restart, one query of them all did not end in 60 s. It also made counters liable to [the padding that tears Cortex's log](cortex-tears-late-histograms.md).
One sender's layout could thus stop a store, to mend a value inside the zero bucket.

**Not tried.**

- One place for all samples is cheap, but padding would hand it to those written with no buckets. Raw would then differ from summaries, and a past answer would move.
- A mark in the zero threshold or the reset hint would show other readers of the store a changed value, or a reset.

A sum of histograms with unlike zero thresholds can depend on the order of a Go map inside the Prometheus engine. Summaries leave those groups to raw, which varies as Prometheus does.

**Test.** `TestEmptyBucketsCountAsTheyWereWritten` in `test/histograms`, marked as expected to fail. It passed with the attempt. It replaces a test that demanded the server's answer in the last row.
