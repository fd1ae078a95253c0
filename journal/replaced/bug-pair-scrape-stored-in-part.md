**Replaced.** This entry is about a mechanism that is gone. Its subject: choosing an HA pair's replica at each write.

# A scrape of an HA pair was stored in part, though all of it was sent

**Found by** the independent check of the fixes to HA pairs.

**How it showed.** The leader failed two scrapes of a target, and the other replica's were stored. A batch of that one ended inside a histogram, and the leader's next good scrape came between
the two parts. The first part was stored and the second dropped, so a p99 of 5 ms was wrong for good.

**Cause.** Only a leader's scrapes were stored whole. Any other sample was judged by the neighbours that its series had at that moment, and those change between the parts of a scrape.

**The same mistake elsewhere.** A simulation whose requests end inside scrapes found it where both replicas regain a target, and where the leader or one of its queues hangs. There the leader's
late half was dropped, since the other's samples had filled in on both sides of it.

**Fix.** Once a sample is stored its scrape is taken, and every other part of it is stored. Parts that were dropped before come from the spares, the last dropped samples of each series.
That replaces the spares that served only for the first scrape of a term.

| Rule | Without it |
|---|---|
| A scrape is taken only once the write has succeeded | A failed write's scrape was stored beside those that had filled in: 12 of the property test's 506 seeds. |
| A series that begins takes only its own histogram | By argument: a target whose series come and go would have both replicas stored. |
| `up` at 1 takes its scrape if the other's was 0, and the second time takes the lead | A series that the leader had ended looked like one that comes and goes. |
| Up to three scrapes after one that was taken follow it | The leader's queues regain a target one by one. With one, 13 of 152 seeds failed, some from other causes. |
| A series that one replica has shown to fall is a gauge, and a gap that the leader had sent for takes nothing | The first version of this fix. A falling gauge looked like a false reset beside a taken scrape, and its gap took the next one, for ever: 50 scrapes for 30. `TestOneScrapeThatIsTakenLeadsToNoMore` shows it. |
| 32 spares in a backlog or a long wait, otherwise 4 | One queue sent its whole backlog before the next began. |

**Tests.** `TestAScrapeThatIsBegunIsCompleted` in `internal/role/agent/replicas`. Before the fix 13 of its 60 stories failed. `-seeds N` runs N more seeds of each property test there.

**What remains.** A restart between the parts has [its own fix](bug-scrape-torn-across-a-restart.md). If the queue that carries `up` is three scrapes behind the others
as the leader regains a target, one scrape can be stored for some histograms and not for others: one seed of 312.

**Cost.** `BenchmarkPair` went from 1.4 to 2.3 µs a sample, in one run each. The labels and four samples of each series of a pair stay in memory. When a target is back, one scrape of each replica may be stored.
