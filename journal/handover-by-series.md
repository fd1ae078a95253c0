# A change of leader doubled or lost a scrape (3.2)

**Found by** a model testing HA pairs, and one testing the clients. With one recording rule, over 40 of 150 healthy targets lost or doubled a round.

**Cause.** A term had one margin for its whole target: half the gap between any two beats. Each scrape and rule group has its own interval and phase.

**The bug is open.** [A fix](handover-by-series.patch) passes the three scripts and their controls, but fails one existing test, so it is not merged.
In it the margin is gone, and handover.go joins each series by its own interval. The heir's first sample is left out if it repeats a round.
A round that neither term has comes from the heir, or from the old leader if the election may not change so early a time.

The hard part is that no choice may rest on a later sample of the series, since the store learns of changes to the past only from beats. So the later of two samples is dropped, where the margin dropped the earlier.

| Measure | 0.4.0 | With the patch |
|---|---|---|
| `TestEachSeriesHasEachRoundOnceAtAChangeOfLeader`, failing worlds of 200 | 145 | 0 |
| agreeing-replicas.py, seed 1, of 300 worlds: a scrape twice | 65 | 10 |
| The same: a low rate | 16 | 4 |
| The same: any property | 119 | 69 |
| The oracle's 12 mixes from seed 50000: doubles, gaps | 698, 437 | 656, 423 |

Eight of the ten doubles are at intervals over 5 minutes. They, and the other properties, wait for a new election (3.5).

**What blocks it.** The oracle's story "recorded counter" allows no gaps, and gets 4 of 16,692 points. The leader scrapes at 562 and 622 s and dies. Its heir has 572 s, and then nothing until 752 s.
0.4.0 shows both 562 and 572, so a window of 4 minutes has two samples only because a round is doubled. The patch shows 562 alone.
The test is not wrong, since a merge that showed 622 would pass, so its ceiling was left alone.

A wrong guess: the heir was failing at its election, and should not be backdated so far. Requiring it to reach as much as the leader did at both ends of that time changed nothing.

Several unit tests expect a round twice, at 900 and 903 s, or the later of two samples. The patch changes all but two of them, and nobody has reviewed that.
