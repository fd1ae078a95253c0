**Replaced.** This entry is about a mechanism that is gone. Its subject: choosing an HA pair's replica at each write.

# A histogram that a pair's rule recorded had buckets of both replicas, if the rule had the usual name

**Found by** the independent check of clients and connectors, with real Prometheus servers and no fault.

**How it showed.** With `route:lat_seconds_bucket:sum` and routes that come and go, 6 and 8 of 441 p99s were wrong for good.

**Cause.** A histogram was known only by a name that ends in `_bucket`, `_count` or `_sum`. So the buckets of a new one did not wait for each other.

**Fix.** Any series with `le` is a part of a histogram.

**Test.** `TestARecordedHistogramIsKnownByItsBuckets` in `internal/role/agent/replicas`. The finder's script then had 0 of 483 and 0 of 462 wrong.

**Cost.** The other replica's first evaluation of such a histogram waits for the leader's.
