# HA pairs: the owner records what an election cannot see

**Problem.** [A review](../measurements/review-of-changed-tests-and-limits.md) found four things under limit E that were choices, since a fact told their histories apart or an answer suited both.
Three are now fixed, each by a grade that the log's owner stores. No read looks further back or ahead than before, and there is no new constant.

| Id | Was it a wrong answer? | Outcome |
|---|---|---|
| 3.9, slower than hourly | Yes. Replicas must count once. | Fixed, by the grades `standby` and `serving` |
| 3.6, a scraped series that only the follower has | Yes. A round must be of one replica. | Fixed, by the grade `short` |
| 3.5, a gap of up to two intervals | Exact by the contract, but a series could be absent for minutes though a replica had sampled it | Fixed, by the grade `missed` |
| 14.7, where the replicas overlap | No. It is exact on what a read shows. | A limit. No moment for the change keeps every series' `rate`. |

## Slower than hourly (3.9)

| Option | Verdict |
|---|---|
| A longer look-back | Argued. A day has each read fetch 16 times the beats, and a week would still count twice. |
| Beats that fill a pause once it has ended | Argued. The newest round would count twice until the next, and an outage would pass for a pause. |
| One leader for the target, judged at the owner | Built. With 2 to 4 groups, 105 of 1,224 series lost a round at the start and 11 doubled one. A group's first round has no interval, so it took the lead from the others. |
| **Each round judged by its own group's series, and shown whoever leads** | **Chosen.** 0 of 1,224 on those seeds. |

The price is that two slow groups of one target may have different leaders, and that no single series is filled in beyond an hour.
The first write of a replica on a target also asks the index whether the target has older beats, back to the source's first sample. That cost was not measured.
History that was stored without grades is graded at the pair's next round, or by importing it again.

That left a pair that had stopped before the upgrade, or had become faster, counting twice. We first took that for a limit, but the facts are stored, so a reviewer called it a wrong answer.
A log whose checkpoint is of an earlier release now goes once through its beats, and takes each day's slow rounds for a write that has just come. A key of the checkpoint records that this is due.
Grading at a read was not tried, since every read would then look back without a bound. Without the pass, 16 of the 24 seeds of `TestAnUpgradeGradesSlowPairsThatSendNoMoreSlowRounds` show wrong samples.
The pass reads every beat once. Its time on a large store was not measured, and until it ends those rounds count as they did in 0.4.1.

Wrong guesses:

- Judging only a round that follows a pause of an hour seemed enough. With several groups most rounds follow none, and elections then hid some that had been judged.
- The rule that leaves out a leader's first round after a break also left out rounds that served, in 64 of 1,224 series.

## A series that only the follower has (3.6)

A replica now owes a scraped series from its first round after another began it. The follower's whole target is right whether a queue is late or the settings differ.
The grade waits 90 s, as the fill did, since clocks and scrapes that are seconds apart would otherwise pass the lead at each new label. It then reaches back to the first such round.
A rename that reaches one replica first no longer counts twice after 90 s. The price is that a replica whose settings drop series is graded in every round,
so each write of that target needs an election.

A series that only the follower has for under 90 s is still not shown. That is the leader's own view.

## The gap (3.5)

We first argued that no merge is right here, since closing the gap gives some windows a sample too many. A reviewer answered that the project calls two samples one round only within half an interval,
and that fast targets already close it. So the argument holds only for gaps of up to one and a half intervals.

| The round that takes the missed one's place | Doubled points in 400 mixes, against none of it |
|---|---|
| Is shown whole, with its new series and markers | 21 more. A leader that restarts never ends a label that it did not see. |
| Only continues series | 12 more on other seeds, all where a third replica filled in the next round |
| **And gives way to a replica that fills in first** | None more, below |

## On fresh seeds

These are 400 mixes of the oracle from seed 1,230,000, with and without the grades for 3.5 and 3.6. One change followed: an exporter's own stamps no longer earn the grade `missed`.

| | False resets | Torn | Doubles | Failed joins | Gaps |
|---|---|---|---|---|---|
| Before | 6,637 | 569 | 9,246 | 2,441 | 28,824 |
| After | 6,637 | 569 | 9,246 | 2,441 | 28,818 |

In 6,000 worlds of agreeing replicas from seed 8,880,000, those with a gap of over one and a half intervals fell from 57 to 0, and those with a hole from 3 to 2.
That was before the last row above. The other flaws stayed: 12 worlds with a counter that falls, and 2 each with a label twice and a mixed round. None of those is within the manual's promise,
since each has an interval of over a minute, or faults of both replicas.

## A pause at a change of leader (14.7)

All 26 gaps of the two stories are a `rate` of a histogram that pauses, in runs whose longest step is 1.36 to 1.42 intervals.
`TestNoMomentOfAnOverlapKeepsTheRateOfEverySeries` tries every choice among the rounds of an overlap. One history may have a luckier moment, but no rule has one for all.
A reviewer who did not write that argument, nor those for what is left of 3.6 and 3.9, found that they stand.
