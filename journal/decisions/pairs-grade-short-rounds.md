# HA pairs: the owner grades rounds that came in part, and only counters are held

**Problem.** Eight rows of [the bugs of 0.4](../bugs-of-0.4.md) were about pairs: 3.5, 3.6, 3.7, 3.9, 3.10, 14.7, 18.4 and 20.8. The target had been five properties
with no flaw in any world, and each patch toward it had brought another. A study compared whole designs before any more patches.

**Outcome.** The old merge stays, and a whole target now passes to the other replica when a scrape comes in part. That missed one of the three conditions that it was
judged by: **on fresh seeds it has 141 doubled points where replicas agree, for 136.** It was merged all the same. The conditions had been set for a design that replaced the merge,
and this one has under a third of the flawed worlds, and fewer tears.

## The target could not be met

| Stored | One history | The other |
|---|---|---|
| Only the follower has a recorded series, for 4 minutes. | The leader's queue lost it: show it. | The follower restarted, and records a label that is gone: hide it. |
| The follower's series all have another label, for good. | It is of a second pair: show them. | It was reloaded with that label: hide them. |
| The leader has 100 and 200, and then its heir 150 and 250. | A counter lags: hide the fall. | A gauge fell: show it. |

Only the query can settle the last row. So now only `rate`, `increase`, `irate` and `resets` get held values (3.7). The second row gets a warning (3.10).

## The designs of the study

A chooses a replica for each evaluation, B is [pure terms](../unmerged/pairs-pure-terms.md), and C chooses as writes arrive. A and C are models, as are Mimir's and
Thanos's rules: neither product was run. These are wrong points in the oracle of test/system/pairs, in 200 mixes from seed 910,000, without upgrades.

| Rule | False resets | Torn | Doubles | Failed joins | Holes |
|---|---|---|---|---|---|
| fa30e3c4 | 3,165 | 77 | 4,573 | 1,494 | 9,341 |
| Mimir | 11,635 | 2,167 | 21,167 | 8,779 | 30,099 |
| Thanos | 7,892 | 463 | 86,925 | 46,823 | 22,443 |
| A | 8,066 | 293 | 10,648 | 3,190 | 27,105 |
| B | 7,947 | 65 | 5,319 | 1,853 | 11,010 |
| B without holding counters | 13,831 | 65 | 5,319 | 1,853 | 10,783 |
| B without looking ahead | 8,454 | 358 | 4,939 | 1,785 | 19,318 |
| C | 7,762 | 65 | 5,717 | 1,969 | 11,010 |

No replica is itself wrong at 217 of B's resets, and at 25 of fa30e3c4's. These are worlds with a flaw in agreeing-replicas.py, of 600 on seed 7301, with late queues still stuck.

| Rule | Falls | Torn | Scrape twice | Label twice | Holes | Any | Any, of the 431 with no late queue |
|---|---|---|---|---|---|---|---|
| fa30e3c4 | 0 | 0 | 0 | 0 | 4 | 43 | 5 |
| Mimir | 1 | 148 | 12 | 44 | 157 | 260 | 160 |
| Thanos | 0 | 160 | 0 | 339 | 270 | 512 | 367 |
| B | 6 | 102 | 0 | 16 | 36 | 119 | 33 |

A needs B beneath it, since no replica covers a long window and Remote Read has no evaluation. C depends on the order of arrival, and old data has no terms.
The study advised B, for its size and its exact oracle. It was not taken: the old merge has fewer flaws of nearly every kind, and 38 of its 43 flawed worlds had a late queue.
So the work went into the one thing that no read can see, which is how much of a scrape has come.

## How to store that

| Option | Verdict |
|---|---|
| A count in the beat | A scrape spans requests, and a beat's first value stays. |
| A count for each request, at a time of its own | Argued. Every election would decode 4 to 50 times the beats. Counts do not say which group they are of, so a read would have to guess which rounds to compare. A resend groups samples anew, so an agent's counts and the store's would differ. |
| Beats for slots of a hash of the series | Argued. It needs no state, but a slot of several series is there if any queue delivers. |
| A seal on each whole round | Argued. No seal could mean a short round or old data, so it needs a second fact, and doubles a healthy pair's beats. |
| A search in the background, which writes what it finds | Argued. Its facts would come after the write's acknowledgement, so `as_of` would not cover them. |
| **A grade only for short rounds, and a second when one is completed** | **Chosen.** Both only ever get added. A healthy pair stores and reads nothing more, and old data simply has none. |

The owner keeps each series' last time and interval, at about 80 bytes by estimate. Series that share both are of one scrape or group, so it needs no names of groups.
A series is owed once a sibling has moved on and another replica has gone on with it. Grades are stored as beats, so thin copies, limits and look-ups needed no change.
An agent cannot work them out, so they come in its receipt, and it resends them.

The fills of single series stay, for data without grades and where no replica is whole. So the package is about 700 lines longer.

## What each step gained

These are flawed worlds of 1,500 in the Go model of agreeing replicas, on seeds from 1,000, on which the design was tuned. *Mixed* is a round whose series are of two replicas (20.8).

| | Any | Mixed | No label | Holes | Gaps over 1.5 intervals |
|---|---|---|---|---|---|
| No grades | 283 | 263 | 120 | 17 | 72 |
| A short round counts as a fault in the election | 82 | 67 | 0 | 2 | 19 |
| The first short round is left out of every series | 46 | 20 | 0 | 3 | 24 |
| A short round fills in for no sound leader, and series are remembered for 2 hours | not counted | 2 | 0 | 3 | not counted |
| The follower's sample just before a round that is left out takes its place | 20 | 2 | 0 | 2 | 16 |

## On fresh seeds

The conditions were fewer flawed worlds than fa30e3c4, passing the scripts of closed bugs, and no more false resets, tears or doubles where replicas agree.

| agreeing-replicas.py, 600 worlds on seed 9201 | fa30e3c4 | Grades |
|---|---|---|
| Worlds with any flaw | 66 | 20, of which 14 have a fall in a plain read of a counter |
| Points at which tiers differ, of 2,232 | 0 | 0 |

Without grades, 6e31055e has 76 on that seed. Earlier states of the grades had 18, 21, 23 and 21 on four other seeds, for 59, 70, 61 and 57. All 16 scripts of pairs pass, but for the one that reads a counter plainly.

These are wrong points where replicas agree, in 400 mixes of the oracle. Each set was fresh when first run, and a fix followed each of the first two.

| First seed | | False resets | Torn | Doubles | Failed joins | Gaps |
|---|---|---|---|---|---|---|
| 660,000 | fa30e3c4 | 92 | 560 | 149 | 68 | 4,390 |
| | Grades, first state | 27 | 513 | **175** | 84 | 4,601 |
| | Without grades | 27 | 513 | 149 | 68 | 4,392 |
| 770,000 | fa30e3c4 | 94 | 632 | 150 | 78 | 4,180 |
| | Grades, second state | 94 | 569 | **155** | 81 | 4,184 |
| | Without grades | 94 | 575 | 150 | 78 | 4,180 |
| 880,000 | fa30e3c4 | 35 | 675 | 136 | 66 | 3,908 |
| | Grades, as merged | 35 | 604 | **141** | 77 | 3,981 |

So it fails the third condition by 5 doubles in 1.9 million points. Those five were not traced. The last ones that were came from a kill: its part of a round moves the
change of leader by a round, and a restarted heir's old labels then show for one more step. The oracle's late queues all catch up, so it sees little of what grades gain.
The rows without grades are the same code with grading left out, from just before the last two fixes.

Two real Prometheus servers wrote to a cluster of each release, through reloads, a restart, a store that stalled for 2 minutes, a kill and a rolling restart (`real-pair.py` in test/system/pairs/testdata).

| 60 targets, 1,521 s | fa30e3c4 | Counters held only for their readers | fa30e3c4, second run | With an early state of grades |
|---|---|---|---|---|
| False resets, tears, labels twice, scrapes doubled or lost | 0 | 0 | 0 | 0 |
| Target-seconds with no label | 59 | 59 | 43 | 43 |
| Target-seconds with a rate over 25% off | 0 | 0 | 4 | 4 |
| Values that nobody sent | 28 | 0 | 14 | 0 |

## Wrong guesses

From the study:

- A cut at a whole scrape is not enough for pure terms. Without a rule for rounds that straddle a change, 990 of 3,000 worlds doubled one.
- Judging pauses by `up` alone missed outages between scrapes.
- The models overstate late queues. A real Prometheus with 20,000 series stopped all its queues 35 s after one stuck.

From the grades:

- A fault in the election seemed enough. But the lead passes only at the heir's next beat, and a term reaches back 4 minutes, so at intervals of 3 minutes and more the first short round stayed torn.
- Leaving that round out then made holes at 5 minutes, until the follower's earlier sample could take its place.
- A series that stops with no marker while the follower has it is graded as a late queue. The model's rules wrote no markers, unlike Prometheus's, and 4 of 1,000 healthy leaders lost the lead.
- The shortcut that spares a write its election first looked only at the leader's grades. In 11 of 1,000 seeds it missed that a beat had a follower's round left out.
- Grading every round while a series was overdue lost whole scrapes of a slower group, where senders write no markers. Those rounds now get a grade of their own.
- A series that passes over a round has not always lost it. A queue can catch up out of order.
- Merges seemed not to depend on whether a read finds a replica's empty copy. For a bucket that had been late for hours they did, and two paths differed at 8 of 2,232 points.
  Only grades were seen to show it, but the cause was older.
- A bucket that the leader's settings drop was first left to the old rule, which takes the follower's buckets and the leader's `_count`. That is 20.8 as it was reported, so the owner now grades it too.
- A label that doubled after a restart, at intervals of minutes (3.9), was written up as two histories that look alike. A model that checked it saw that the follower alone is right in both.
  The cause was a round of the old leader between its return and the heir's next beat, and that round is now left out.
  The same check turned three more "limits" into choices, which [were then mended](pairs-record-what-elections-miss.md).

## Two pairs, and imports

The search for two pairs runs at the log's owner, since only it has both if they write to two agents, and answers from summaries read no copies.
It waits 6.5 minutes, because a restarted follower's rules record labels that are gone for 5. It found none in 200 mixes of one pair's faults.

An import names a replica only for targets that have beats in the store (18.4). Naming one for every import would make all imported history take the slower path of pairs.

## What was left

A new owner forgot what the last one knew, two changes of leader could lose a round, and the five doubles were not traced.
[The next entry](pairs-takeovers-and-edges.md) ends those, and has the grader's cost.
