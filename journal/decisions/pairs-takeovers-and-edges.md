# HA pairs: a new owner recalls its grades, and a series' edges follow its scrape

[A later entry](pairs-labels-at-any-interval.md) replaces how the rule for edges finds and merges a group's rounds.

[The grades](pairs-grade-short-rounds.md) left two marked tests, and five more doubles than 0.4.1 in 400 mixes. A tester then found 29.3.
Seeds are those of `drawAgreeing` with any mishap, or of the oracle's mixes if they have six digits.

## A queue that is late across a takeover (3.5, 3.6, 20.8)

The grader's state was in memory only. It was lost at a takeover, and also whenever a write was refused after it had been graded.

| Option | Verdict |
|---|---|
| Rebuild from the log's tail | Argued. The tail is cut each half hour, and the late series' last sample may be hours old. |
| Store the state in checkpoints | Argued. It is a new format, with some 40 bytes for every copy, for a rare event. |
| Look a series up only when another replica has it | Argued. That takes two more rounds, in which the lead passes back, and it misses a request that is lost in the takeover. |
| Read 2 hours of every pair | Argued. It reads 24 times the samples of 5 minutes, mostly from the bucket, while writes wait. |
| **Let the beats and grades say how far back to read** | **Chosen.** A healthy pair needs 5 minutes, which are usually in memory. |

The check is that three takeovers at random times change no grade, nor when it is given. It found four wrong guesses:

- The read began 5 minutes before the first short round. But a replica that had been away last sent the series before it left.
- Two hours seemed enough, since the grader remembers no more. An hourly series needs two earlier samples to show its interval, so slow targets get four.
- A late series seemed sure to have recent grades. It has none if the other replica was away, or the store could not be read. So a series that one replica lacks for no visible reason now widens the read.
- The first round of the read was taken to be short if the series was owed. It can be the round of the series' last sample.

Of 3,000 fresh worlds from seed 20,000, six still differ. Each has an interval of 30 minutes or more, and several mishaps, one of them an hour or longer. Both owners are then at the edge of what they remember.
Those are left out of the test.

## Two changes of leader

A change of leader leaves out the old leader's doubtful sample if the heir has that round. A second change could take the heir's sample out of its term, and neither showed.
Now the first sample stays if the second election comes within the 4 minutes that a write may revise. For later ones I added a rule that kept the heir's sample.
Leaving that rule out changed no verdict in 3,000 worlds that were built for it, since the fills do the same, so it went.

In 24,000 worlds this took those with a lost round from 18 to 12, and added no flaw. Four of the 12 had a short heir, whose lack of a series was taken for a changed label.
Seven had a leader that stopped just after its first sample had been left out as a repeat. Filling in the follower's next round, with no look ahead, only moved the hole in one of them, and was dropped.
Those are the subject of [the grade for missed rounds](pairs-record-what-elections-miss.md).

## The doubles

They were not the grades' doing. All 11 new doubles and 11 failed joins were in mix 880,061, and 6 old doubles had gone elsewhere.
The leader came back from a pause just after the other replica had stopped. Its round was left out for that replica, which never came, and the round's markers went with it.
Such a round now comes back when the leader wins again.

Most of the new gaps had another cause. **Healthy pairs did get grades,** if an exporter stamps its own samples. Two scrapes that share a stamp looked like one group, and each skips different stamps.
So the lead passed back and forth every 30 s. A series is now owed only if its gaps are whole seconds. The price is that an interval such as 7.5 s gets no grades.

| Wrong points where replicas agree, 400 mixes from 880,000 | Resets | Torn | Doubles | Failed joins | Gaps |
|---|---|---|---|---|---|
| fa30e3c4 | 35 | 675 | 136 | 66 | 3,908 |
| The grades as merged | 35 | 604 | 141 | 77 | 3,981 |
| With these two fixes | 35 | 604 | 130 | 66 | 3,870 |

These are the seeds on which the causes were found, so they are no longer fresh.

## A label that changes at a join (29.3)

The marked test had one case. A judge that demands one label in just the rounds that are shown found 134 flaws in the promised worlds of 8,000 seeds, about a quarter with no label for up to an interval.
Repeats, replacements, bridges, fills and added markers each went by the series' own samples, and a series that begins or ends has too few.

| Option | Verdict |
|---|---|
| Mend each of the five rules | Argued. The old and the new label have different evidence, and any difference in their verdicts is a double or a gap. |
| Always prefer the heir's round | Argued. It mends repeats alone, and the old round may be past what a write can revise. |
| **Merge the group's rounds as if they were a series, and show what the series has in those** | **Chosen.** It leaves 3 of the 134. |

Those three have rules that the replicas evaluate at different times, which Prometheus does not do. Beats cannot always pair such groups, and the judge leaves them out.

What went wrong on the way:

- A replica with no known schedule was taken to be in phase, with no rounds. The follower's series then showed beside a healthy leader's.
- `up` can be in the late queue itself, so the rounds are the beats that keep to it.
- The rule first applied only if the replicas' rounds fitted one moment of change. Recorded series differ by a scrape more, so one label was aligned and the other not: 105 doubles in 100 mixes, for 55.

In the first 130 of the mixes above it took gaps from 1,037 to 961, and doubles from 55 to 56. In the new double both replicas restart, and neither ends the label.
One series that a blind leader has ended, with no `up`, now fills in a round later. **It is slow:** `TestNeitherTheSpanNorTheMatchersChangeABit`, whose labels change often, took 6.3 s of CPU for 1.0 s, in one run each.
Two thirds of that is `edgeAt`, which merges a group's rounds again for each edge of each series. One merge for each group and read would do.

The rule first stopped at intervals of 90 s, which left a label twice in seed 853. It now goes up to 5 minutes. Among 4,000 seeds, in the worlds with such intervals,
those with a label a round early or late went from 271 to 179, though two are new (43 and 2991). Pairing slow groups by their interval alone doubled a label in seed 203,
which was not traced, so that pairing still stops at 90 s. Those counts are from before that last step.

## The grader's cost

`BenchmarkGrade` and `BenchmarkRecallOfAHealthyPair` have one target with 1,000 series on each of two replicas. These are three runs on a busy machine, so the times are upper bounds.

| | Measured |
|---|---|
| Time for each sample, healthy | 1.2 to 1.4 µs |
| With a quarter of one replica's series late | 1.4 to 1.5 µs |
| Heap for each copy of a series | 123 to 129 bytes. The estimate was 80, and is now 128. |
| A recall, for each copy, from a TSDB's head | 6.9 to 7.3 µs |

A whole takeover was not timed, nor a recall from the bucket.

## What is left

`test/system/pairs/open_test.go` has a marked test for each. All have an interval of over a minute. The counts are of 24,000 worlds, before the rule for edges.

| Flaw | Worlds | Cause, from reading a few of them |
|---|---|---|
| A round is of two replicas | 8 | A queue becomes late just after missed rounds, so its series show the wrong interval and get no grade. [A later entry](pairs-borrow-the-interval.md) ends that cause, and found another. |
| A recorded counter falls | 43 | Its scrape is slower than the time for which a counter is held. |

A label could also still show a round early or late at intervals of minutes, or if rules were out of phase. [A later entry](pairs-labels-at-any-interval.md) has that.
