# HA pairs: replicas that are both short, holes of slow targets, and recorded counters

**Problem.** Three kinds of flaw were left in worlds of agreeing replicas. A reviewer ruled each a wrong answer, since the manual's rules name no range of intervals.
All three are fixed, with no new constant and no new kind of grade.

## Each replica is short in a different group (the rest of 3.5)

In seed 13460 of `drawAgreeing` one replica has a late queue, and the other owes a series of a slower group. An election ranks them alike, so the first was shown, and its gaps were filled in series by series.
`drawCrossed` makes the general case: each replica stops sending one series, of a different group. No leader suits both groups then.

| Option | Verdict |
|---|---|
| Rank `owing` above `short` | Argued. A replica that owes is short once in each round of the slow group, so the lead passes back and forth. One of two crossed groups also stays mixed. |
| A leader's sample yields if another copy's last round is whole | Built. It mended 13460, but about two thirds of 60 crossed worlds still had a mixed round. Joins, bridges and added markers took the sample for shown. |
| Leave out every short round whose group another replica has whole | Built. 2 of 200 crossed worlds were mixed, but `TestAShortRoundIsBetterThanNone` lost a round, since the other replica may just have died. |
| Leave it out only if the other is graded too | Built. 54 of 200, since a new term reaches back to before the other's first grade. |
| **That, and an election that finds the old leader alive leaves out the short rounds which it reaches back over** | **Chosen.** 2 of 400. |

The last three rows are of groups with different intervals. A new leader that owes series also no longer ends those that it lacks, which had left holes of over a minute.

**What is left.** Grades tell groups apart only by their intervals and times. If the two groups have one interval, or rounds within 50 ms of each other, both replicas are short in both,
and each series comes from whichever has it. To go further, the owner would have to store each round's group.

| Worlds with the flaw, of 400 from `drawCrossed`, with any intervals | Before | After |
|---|---|---|
| A round is of two replicas | 400 | 65 |
| A hole of two intervals | 63 | 3 |
| A gap of over one and a half | 51 | 19 |

Two of the three holes have both groups at 5 minutes. In the third, two groups of one replica share the very millisecond, so leaving out one's round takes the other's too.
That hole was new, and so were seven of the 19 long gaps.

A reviewer ruled the mixed rounds outside the promises, since no replica has the whole target, but the holes wrong answers.
Showing a round that was left out, if its replacement is short too, ended two. But 1,200 worlds then had five more, each from another rule of the join that expects a sound replica.
So one last step of the merge, in `rescue.go`, gives a series any graded round's sample where it would have none for an interval. It comes last because it looks 4 minutes ahead.
A round that two groups share is no longer left out, nor one within the jitter of another group's, which passes for that group's and hid a label in seed 91. Those 1,200 worlds, on which this was tuned, now have no hole, 24 long gaps and 197 mixed rounds.
To rescue any sample beside a graded replica, even a sound leader's, showed a stray label in seed 20087 of `drawAgreeing`.
Above 8 minutes the short replacement can come too late to revise the first round. No world was drawn for that.

## Holes at intervals of 10 to 30 minutes

In all three (seeds 73, 1572 and 1930 of `drawUnsteady`) a replica comes back and takes the lead, and its first round is left out as a repeat. Its second is then of no use.
The other replica's round was made before that was due, so only the grade `missed` can show it, and none was given.

| Seeds | Why not | Now |
|---|---|---|
| 73, 1930 | The round came, but short, and was left out. A read looks only 4 minutes ahead for such a round. | A short round counts as missed if its substitute is further back than that. Targets of up to 8 minutes are not affected. |
| 1572 | After missed rounds the replica's series showed twice the interval. | It [borrows the interval](pairs-borrow-the-interval.md), as for short rounds. |

## A recorded counter that falls

The marked test blamed the time for which a counter is held. That was a wrong guess. The rule for recorded counters holds for 5 minutes, but only if the new copy has only risen for an hour,
and a staleness marker counted against that. A rule writes one whenever its scrape is 5 minutes old: in each round of a slow scrape, and after any outage.
Markers are now passed over. A replica that is just back may have shown no rise yet, so a rise of the old copy counts too.

## Two more, from fresh seeds

| Seed | Cause | Now |
|---|---|---|
| 100732, a mixed round | A replica came back after 90 minutes, and a rule of its own had no result for 20 more. That whole hole was graded short, though the other's copy had stopped before the return. | A hole is short only for as long as the other's copy speaks for the series, as a late queue is. |
| 100224 of `withRulesApart`, a round twice | A join put a marker between two rounds of a slow group, so the second was not taken for a repeat. | A group's markers are dropped first. |

## Measured

These are 6,000 worlds of `drawAgreeing` and 2,000 of `drawUnsteady`, each from seed 0, and 1,000 with no grades. They include the seeds that were traced, but for 13460.

| Worlds with the flaw | Before | After |
|---|---|---|
| A counter falls | 14 | 0 |
| A hole, with grades | 3 | 0 |
| A label is not of the rounds that are shown | 2,033 | 2,026 |

One world gained such a label (5929), and no other gained any flaw. Every other flaw is of the worlds with no grades, and those are as before. The cost of an election was not measured again.
