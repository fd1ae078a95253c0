This has since been fixed by [grades of short rounds](../../decisions/pairs-grade-short-rounds.md).

# A pair's buckets and `_count` can be of different replicas (20.8, open)

**Found by** a model testing [the fix of 3.8](bug-late-queue-tears-a-histogram.md), which caused it. The leader's settings dropped one bucket.
All buckets then came from the follower, and `_count` from the leader, so `le="+Inf"` and `_count` were of scrapes some seconds apart.

**Cause.** A round that lacks a bucket is taken for one with a late queue, and is left out of all the buckets. A read of `_count` does not see that.

**Two histories.** In both, the leader restarts, and from then on stores every series but one bucket. The follower stores all.

| Why the bucket is missing | What is asked for |
|---|---|
| Its queue is stuck. | The follower's buckets, all of one scrape: `TestAgreeingReplicasTearNoHistogram` |
| New settings drop it. | Buckets of the same scrape as `_count` |

The buckets, `_count`, `up` and the beats are the same in both. So while `_count` is the leader's, no rule serves both. That does not make a fix impossible: see the last row below.

| Try | Result |
|---|---|
| A leader that has gone on without a bucket for 12 minutes keeps its others. | It mended a reload, and a restart or a first start after 12 minutes. But 514 of 6,000 new worlds of agreeing replicas had a torn histogram, for 0. |
| The same, only once it has had no sample of the bucket for an hour | `TestAgreeingReplicasTearNoHistogram` failed at its 64th world. |
| `_sum` and `_count` leave out the same rounds as their buckets. | Not built. It would serve both histories. Every read of a pair's `_count` would fetch all its buckets, even in a healthy pair, and could be refused for memory. Agents would have to keep the buckets of each planned `_count`. |

The fix of 3.8 stays, since it took torn histograms from 2,017 of 10,000 worlds to none.

**Test.** `TestAHistogramsCountIsOfTheSameScrapeAsItsBuckets` is marked to fail.
