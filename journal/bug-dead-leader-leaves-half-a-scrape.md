# An HA pair's leader dies with half of a scrape sent

**Found by** the runs with two real servers that followed [the first fix](bug-pair-mixes-replicas.md). **Not fixed.** A leader that only hangs [completes its scrape](bug-pair-scrape-stored-in-part.md) when it returns.

**How it shows.** Some buckets of a histogram have a sample that the others lack. A quantile or a ratio is wrong, for good, in each window that has that sample first or last. A lone Prometheus that dies leaves the same half.

**It cannot be prevented.** A queue sends no more until its request is acknowledged, so a part must get its 2xx before the scrape is whole. Unless the part is stored, that takes a stored scrape of the other replica
within an interval. To store only whole scrapes, each would then have to follow one of the other replica within an interval, so both replicas would be stored all the time. Nor can the half be taken back: Cortex deletes no sample.

**Tried: completing it.** Thirty histograms with a p99 under 5 ms and an uneven load were written to a real cluster. Each had one scrape with only its lowest bucket, and the other replica's scrapes after it.
The p99 over one minute was read at every second. One run:

| The missing buckets get | Wrong points of 7,530 |
|---|---|
| Nothing, as now | 233 |
| The other replica's scrape before the half as well, whole | 728 |
| The other replica's nearest value, at the leader's time | 310 |
| A value interpolated by time | 264 |
| A value interpolated by how far the bucket that did arrive had come | 0 |

Only the last helps. It was not built in, since it stores values that no sender sent and calls them exact. The raw store must return series as they were written, and the history checker fails a sample that was never sent.
It also assumes that the distribution held still, and has nothing to go by for the other side of a ratio.

**Rejected: ending it.** Staleness markers just after the half would hide it from instant queries, along with the rest of its target. Range functions skip markers, so the windows above would stay wrong.

**Test.** `TestALeaderThatDiesLeavesNoHalfOfAScrape` in `internal/role/agent/replicas` is marked as expected to fail.
