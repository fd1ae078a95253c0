# Replicas that agree got holes and doubles (3.5, 3.6, parts of 3.8 and 3.9)

**Found by** a model testing HA pairs, with worlds in which both replicas sample one function of time, and by one testing the clients.

**Causes.**

- The election alone had to count each round once, though a beat does not name its schedule. Slow targets had three sets of tuned thresholds, and three outages in an hour passed for a slow schedule.
- A sample filled in only after five quarters of an interval, and only with another in the 7 minutes before.
- A pause of 10 s was never a break, so a kill could tear a scrape that came every 5 s.

**Fix.** pace.go and rounds.go are deleted. Each series now counts its own rounds, at any interval up to an hour: a follower's sample shows if the leader has none since that follower's last, and [a repeat is left out](handover-by-series.md).
So the election only chooses between replicas, and can afford to be patient. breaks.go finds a target's period as four equal steps among its beats, and no shorter pause is a break.
Without a period it waits for twice the longest pause of the hour. The stored format is the same.

**Tests.** agreeing_test.go in test/system/pairs, and breaks_test.go and fill_test.go in internal/storage/replica.

These are 3,000 worlds with up to four faults each, on seeds from 500,000, which were not used for tuning.

| Worlds with | Before | After |
|---|---|---|
| A round twice | 582 | 0 |
| A counter that falls | 14 | 0 |
| A read that is not the healthy first replica's | 5 | 0 |
| A hole of two intervals | 208 | 54 |
| A wrong count | 25 | 7 |
| A gap of over one and a half intervals | 333 | 202 |
| Torn buckets, where beats show a stop | 13 | 12 |
| Torn buckets, where they do not | 636 | 656 |
| A hidden label | 222 | 240 |
| A label twice | 103 | 159 |
| Any | 1,242 | 745 |

Five of the new doubles were traced. In each, a late queue had hidden the old label altogether. It now shows, and overlaps its successor for under an interval. The rises in torn buckets and hidden labels were not traced.
The third row leaves out rules over scrapes that are more than 5 minutes apart, since each replica records those at other times.

## What stays open

Each has a test that is marked as expected to fail. Most come from one rule: a merged sample may not depend on later samples of its series, except just after a change of leader.
The store learns from beats alone whether a write changes the past. To say so of every write [cost an agent nine times the processor time](../../decisions/ha-pairs-touched-the-past.md).

| Flaw | Why | What it would take |
|---|---|---|
| A late or lost queue tears a histogram (3.8) | One bucket's copies and beats are the same whether or not another bucket is late. | Beats that count samples, or a read of the other buckets. Not tried. |
| So does a kill while the heir is under 5 minutes old | Such an heir's term is hardly backdated, since its rules record old labels. | Not tried. |
| A label counts twice until the follower's marker (3.9) | Until then, a forgotten marker looks like a late queue. If the follower's comes first, the series now ends at the leader's next round. | A store that sees which series the leader owes. Not tried. |
| The first sample that fills in comes up to two intervals after the last | The one before it was taken before the leader's was due. | The same. |
| A late queue hides a new series (3.6), or one that a returning leader lacks | A scraped series now waits 90 s, and not 6.5 minutes. Showing it at its second scrape cut such worlds from 226 to 90 of 3,000. But a clock that is 20 s off looks the same, and that story had 125 doubles for 84. | Beats that count samples. |
| Two pairs with one target hide each other's new series (3.10) | [Five earlier rules](../../decisions/ha-pairs-merged-when-read.md#two-pairs-with-one-target) each harmed pairs that are set up rightly. | Nothing new was tried. |
| A pair that is slower than hourly counts twice (3.9) | The reach is bounded. | A longer one only moves the limit. |

Without a late queue, about one world in 2,000 still has a hole. No test shows that. In the two that were read, the leader's only sample was left out as a repeat, and it then stopped.

The oracle now counts apart its *unexcused* points, at which no replica alone has a wrong value and one has the right one. Its ceilings still hold for all points.

Two things are impossible for any merge that picks stored samples. A change of phase leaves one gap that is not an interval.
And at intervals over 8 minutes that gap can near two, since a merge looks only 4 minutes ahead to see whether the leader is dead.

## What it costs

A merged sample depends on 121 minutes of copies, for 12, and on 262 minutes of beats, for 90. A raw read of a pair fetches all of that, and a late write touches as many panes.
Under a steady leader only 12 minutes of each copy are decoded. Series without replicas are read as before.
A first form had every agent need the 121 minutes. An agent with an empty disk then served new panes later, which a test caught.

These are milliseconds, in three alternate runs on an idle machine. `BenchmarkReplicas` was given 300 minutes of samples, for its usual 40. Neither benchmark has a network.

| | 3b452cf | c38cbed |
|---|---|---|
| `BenchmarkRead`, a pair, 5 minutes | 269, 280, 236 | 388, 431, 380 |
| The same, 60 minutes | 480, 610, 446 | 526, 527, 503 |
| The same, no replicas, 5 minutes | 63, 59, 48 | 49, 52, 49 |
| `BenchmarkReplicas`, an agent's live pane of a pair | 129, 123, 107 | 192, 241, 222 |
| The same, no replicas | 15, 11, 11 | 13, 12, 11 |

An agent keeps two hours more than its plan's history. So with a history of two days or more, a pair's oldest panes are built from the raw store.
