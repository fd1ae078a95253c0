**Replaced.** This entry is about a mechanism that is gone. Its subject: choosing an HA pair's replica at each write.

# An HA pair's histogram was stored with buckets of both replicas

**Found by** the independent check of clients and connectors. It also showed three losses with the same cause, one of which was known from the property test.

**How it showed.**

- A p99 of 5 ms read 10 s, from summaries, with error 0. The end of one Prometheus batch had fallen inside a histogram, and from then on its lower buckets came from one server and its upper ones from the other.
- When a label changed, the new series was kept from the server that saw it first, and that server's staleness marker for the old one was dropped. A count read 17 for 12, and a join failed for good.
- After a restart of its agent, a sender with no partner lost acknowledged samples that came early, since the agent took its own last sample for another replica's.
- A failover lost a point of an exporter that stamps its samples: the gap between points had passed for the scrape interval.

**Cause.** [The first design](ha-pairs.md) chose a replica for each series, and guessed from spacing whose a stored sample was. Each series alone kept its promise, and every test looked at one series.

**Fix.** Each group has a list of terms, each with one leader, which is synced before a term's samples are stored. The leader's samples are stored. Another's are dropped only for a sample that is
known to be another replica's, and otherwise held until the leader sends, or has been silent for 10 s. Then the whole group passes. A sender with no partner never has a sample dropped.

Choosing by group alone would acknowledge samples that a dying leader never sends, so the cover is still checked for each series. These are needed too, as the tests below or argument showed:

| Rule | Without it |
|---|---|
| A term has two times: just past the old leader's newest sample, and the first scrape that waited | With only the second, a paused leader's backlog was stored beside the new leader's first scrape. With only the first, the new leader's dropped scrape would be. |
| Dropped samples past the leader's newest stay in memory, and are stored if their scrape begins a term | Queues send a scrape in parts. The part that came first was dropped, and the part that won the lead was stored alone. |
| They are stored at once, and not with the series' next write | A returning leader met the gap first, and two scrapes in a row were torn. |
| The group's interval is on disk | After a restart a young series had none, and the lead passed back and forth. |
| The replica that first sees a series begin or end is believed | Two series or none, until the leader's scrape. |
| A marker from a failed scrape is judged again after the leader's next scrape | Stored at once, one server's failed scrape hid a healthy target. Dropped, an ended series stayed for five minutes if the leader died. |
| An interval grows only after four longer gaps in a row | Two outages in a row passed for the interval, and 7 of 5,000 random stories lost a sample. |
| A wait is kept with the series, and after a timeout the time in the sender's queue counts | A sender with a short timeout never took over, and a large one waited 10 s for each request. |

**Rejected.** Keeping the terms in the raw store would let a successor read them. But a marker is one request, so a failover of a thousand targets would be a thousand writes, and a group would depend on a ring that holds none of its samples.

**Tests.** `TestScrapesAreStoredWhole` in `internal/role/agent/replicas` runs two simulated servers with up to four queues each, under pauses and kills of either and of the agent, and judges whole scrapes and a changing label.
It passed 150 seeds of each story, and runs 12. `TestStories` has the three losses. `TestRandomPairsKeepThePromises`, in which up to three replicas are arbitrarily far apart, lost no sample and showed no false reset in 5,000 seeds.
Two of those had more seams where two replicas' samples lie within an interval than its limit of five, and one a gap of 2.1 intervals, where closing it would have shown a false reset. It runs the first 500.
With [scrapes taken whole](bug-pair-scrape-stored-in-part.md), 7 of 20,000 seeds failed, and each had passed the check that every sample has one to stand for it. Five have too many seams.
In two, a replica missed a scrape and its next would show a false reset, which leaves a gap of 2.0 to 2.1 intervals. Where the scrape before could have closed such a gap, it is now stored.

Two real Prometheus servers scraped six targets with 40 histograms each, every 5 s through four queues, for 11 minutes. The store, each server and the agent were paused, and each server and the agent killed. One run each:

| Wrong points | Before | After |
|---|---|---|
| p99 from summaries, of 9,600 | 238 | 0 |
| p99 from raw at every second, of 140,640 | 5,292 | 44 |
| A ratio, of 3,516 | 216 | 0 |
| A count of one series a target, of 586 | 35, and its join failed | 0 |

The 44 came from a paused server, which scrapes as it resumes and then again on time. That one short gap had passed for its interval. A second run, at 15 s, counted one series too many
for 11 s: a restarted server began a series, and could not end the one before. Both are mended, and have a story each.

Two more runs then had wrong points only where a server was killed with part of a scrape in its queues, and only for that target, in the minute that followed. At 5 s that was 240 raw points,
the worst 0.26 s for 5 ms. At 15 s it was 540 raw points and 40 from summaries, the worst 24 ms, and a ratio of 0.13 for 0.1.

**What remains.** A server that dies with half of a scrape sent leaves that half, since a request does not say where a scrape ends, and [the attempts at it](bug-dead-leader-leaves-half-a-scrape.md) failed. A successor agent did not know whose the last samples are, [which is fixed](bug-successor-stores-both-replicas.md).
Samples that are set aside are only in memory; the promise holds without them.

**Cost.** A replica that does not lead is held for up to the leader's batch deadline, and a failover takes 10 s longer to show. A series takes 230 to 450 bytes, where it took 180. One more file on the agent, synced for each new group and each change of leader. No protocol changes.
