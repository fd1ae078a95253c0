**Replaced.** This entry is about a mechanism that is gone. Its subject: choosing an HA pair's replica at each write.

# An HA pair's leader dies with half of a scrape sent

**Found by** the runs with two real servers that followed [the first fix](bug-pair-mixes-replicas.md). **Not fixed.** A leader that only hangs [completes its scrape](bug-pair-scrape-stored-in-part.md) when it returns.

**How it shows.** Some buckets of a histogram have a sample that the others lack. A quantile or a ratio is wrong, for good, in each window that has that sample first or last. A lone Prometheus that dies leaves the same half.

**No fix is possible** while these four hold:

1. A queue sends nothing more until its request has a 2xx, and a request can end within a scrape.
2. A 2xx means that the raw store has each sample, or another replica's within a scrape interval.
3. The raw store has only samples that were sent.
4. A stored sample cannot be taken back. Cortex deletes none.

Let replica `a` send the first part of a scrape. By 1, the rest comes only after a 2xx, and `a` may die just then. By 3 and 4, a part that is stored then stays a half. So the part must be acknowledged unstored,
and by 2 a scrape of `b` within an interval must be in the store already, whole. If `b` is down there is none. The agent can then only store the half, or never take a scrape from `a` again.

If `b` is up, each stored scrape needs an earlier one of the other replica within an interval. They scrape at different moments, so the only such chain has every scrape of both, and the pair counts twice.
The [early answer](bug-replicas-wait-for-each-other.md) that the other replica gets does not help the leader: what stands for a sample there is the leader's own last one.

Rules are the exception, since both evaluate at the same times, and the replicas could take turns. But their values rest on different scrapes, so recorded counters would then fall with no fault.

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
