# Four points of `increase` differed from a Prometheus server's, which was wrong

**Found by** the independent check of the clients, as a lead: 4 of 964 points, with the OpenTelemetry collector sending exponential histograms to both.

**How it showed.** The same script gave 4 of 956 again. All were in one series, in windows with a reset that also changed the zero threshold.
Before the reset, the bucket from 1 to 1.0027 rose from 12 to 15, and no other positive bucket held anything. Terrace put that rise in that bucket.
The server put it in the bucket from 1.0082 to 1.0109, which had no observation in the window. Counts and sums agreed.

**Cause.** Not traced to a line. The collector sends empty buckets, which the server keeps, and its arithmetic is known to [misplace buckets after an empty span](../../decisions/native-histograms.md). Terrace drops them first.

**Not changed.** Terrace's answer is the true one, and is the Prometheus engine's on samples that are compacted, as a scrape leaves them. `TestRandomHistogramsGetPrometheusAnswers` holds it to that.
