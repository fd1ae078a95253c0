# A late queue gave a histogram two replicas' buckets (3.8, most of 3.5)

**Found by** a model testing HA pairs. One queue of the leader was late, or was lost in a quick restart. Its bucket came from the follower, and the others from the leader.
That happened in 104 of the script's 600 worlds, and in 614 of 3,000 of `test/system/pairs`, counting each of its two kinds apart.

**Cause.** A beat says that a replica has some sample of a scrape, and not that it has all. Each bucket was merged by itself.

## Options

| Option | Result |
|---|---|
| Beats that count their samples | Not built. Beats are a union today, so an agent's copy, its log on disk, an import and a mending write all derive the same ones from any batches. A count is no union: a retry or a resend in other batches would count twice, unless only the owner counted and told the agents. It would also mend ratios, and is the design to try next. |
| A beat for each of some lanes of series | Not built. A sender's queues cut across any lanes, so every lane of a large target would beat. |
| A read fetches the whole target, or the whole metric | Not built. One pod's series would cost all of a cluster's. |
| A read fetches the other buckets | **Chosen.** It needs no new format, and mends what is already stored. |

**Fix.** histograms.go finds each round that lacks a bucket which another replica has. It is left out of every bucket before the merge, so all have the same times and get the same choices.
The rule looks only back in time, so no write changes the past by it. An agent's scan holds a histogram's buckets until it has passed them all.

The first form still tore 14 of the 3,000 worlds. The follower came back from a long outage, and the late bucket, which nobody had had for minutes, waited 90 s longer than the others. A round that was left out is now filled in at once.

A model that tested the fix found two faults in it, with replicas whose settings drop a bucket one after the other. An heir with fewer buckets ended them all for 23 s, since its rounds were left out.
And a leader that had ended a bucket lost the others to its follower after 7 minutes. The first is mended, and the second takes an hour, which is as far as the rule looks back.

**Tests.** `TestAgreeingReplicasTearNoHistogram`, which was marked to fail, and histograms_test.go. The buckets in that world had the label `v`, and now have `le`.
The tests of spans, of revisions and of the tiers now read buckets too. No world of either kind has a torn histogram.

**Cost.** A read of a pair's buckets fetches 182 minutes before its span, for 121, and decodes them twice. With a matcher on `le` it fetches all the buckets.
An agent's live pane of 10,000 buckets of a pair took 358 to 423 ms, for 99 to 103. That is `BenchmarkReplicas` with `le` added, in three alternate runs on a busy machine.
The newest scrape of a histogram shows only once all its buckets have come.

**What is left.** `_sum` and `_count` are other metrics. Like the two sides of any ratio, they can be of two scrapes while a queue is late, and now all the buckets part from them.
That also holds where only the leader's settings drop a bucket. Before, that one bucket was of another scrape.
