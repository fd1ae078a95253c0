# Native histograms are read without their empty buckets

**Known from** the work on [native histograms](native-histograms.md). **Not fixed.**

**How it shows.** Prometheus asks whether a histogram has any negative bucket, even an empty one, to choose the lower edge of its zero bucket. And `changes` compares layouts.
A server pads each sample with the buckets of the others in its chunk, and Terrace removes all empty buckets. So a quantile inside the zero bucket, and `changes`, can differ from a server's.

**Why no fix will do.** A server's answer depends on where its chunks happen to be cut, and moves when a later sample arrives. No other store has the same cuts, so there is no one answer to match.
Terrace gives Prometheus's answer for the samples as a scrape leaves them. Keeping the empty buckets that a sender wrote cannot be done either, since the raw store's own padding cannot be told from them when they are read.

A sum of histograms with unlike zero thresholds depends on the order of a Go map inside the Prometheus engine. Summaries leave those panes to raw, which varies as Prometheus does.

**Test.** `TestAnEmptyBucketCountsAsInPrometheus` in `internal/execution/query`, marked as expected to fail.
