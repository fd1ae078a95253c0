# HA pairs: a changing label follows its group's rounds at any interval (29.3)

[The rule for edges](pairs-takeovers-and-edges.md) has a series that begins or ends show what it has in the rounds that are shown of its group.
It left labels a round early or late at intervals of minutes, and in rules that the replicas evaluate at different times.
It also made reads of such series six times dearer. Seeds are those of `drawAgreeing` with any mishap.

## The judge came first

It flagged 899 of seeds 0 to 4,000, and most were its own errors.

| It demanded | Why that was wrong |
|---|---|
| One value at every marker | At intervals over 5 minutes a single server has none between rounds. |
| The label in every round | With no sound replica it may be in nobody's queue. A lone server that restarts doubles it by itself. |

It now compares the label with a steady series of its group, where some replica is sound, as the judge of whole rounds does.
It also skipped rules that are out of phase, on the belief that Prometheus has none. It does: a group's phase is a hash of its name and its file's path.
With both changes it flagged 154. A reviewer put each stricter form back on 1,500 other seeds, and accepted the change.

## Causes

| Cause | Change |
|---|---|
| A group's rounds were cut 12 minutes before each edge. At 5 minutes the series' older samples then seemed to be of another group. | The rounds of the whole read are merged once, and cached with its election. |
| The rule stopped at 5 minutes. | It goes up to the 61 minutes that an election follows. |
| Beats cannot pair several groups that are out of phase, or show an interval of over 5 minutes. | The log's owner stores a timetable. |
| The last step of a merge judged repeats again, by the series' own few samples. | Two picks of rounds that are shown never repeat each other. |
| Two groups' beats were within the jitter of each other. | The nearer one is the round. |

The first two together took 154 to 25, of which 22 were of rules. The timetable and the change to repeats took that to 1, and the last row to 0.

## How to pair groups of rules

| Option | Verdict |
|---|---|
| From the series' own samples | Argued. A series that has just begun has no copy on the other replica, and may never get one. |
| Read the series' siblings | Argued. Matchers must change no bit, so each read would fetch the whole metric of the target. |
| A beat for each recorded metric | Argued. It doubles the series of rules that keep `instance`. |
| An id for each group | Argued. A round spans requests and its series change, so an id must be agreed between replicas, and survive a takeover. |
| **Store each round's interval, and its offset from another replica's** | **Chosen.** The grader knows both, so it needs almost no new state. |

A pair stores none if it sends `up`, and its rules are in phase and run at least every 5 minutes. Any other gets up to two more series for each target and replica.
The guess from beats stays for pairs that were stored without timetables.

## Results

| | Before | After |
|---|---|---|
| Worlds with a stray label, seeds 0 to 4,000 | 154 | 0 |
| The same worlds stored without grades | 738 | 659 |
| Doubles, in 200 of the oracle's mixes from 990,000 | 35 | 23 |
| Failed joins there | 23 | 11 |
| Gaps there | 1,875 | 1,854 |
| CPU of `TestNeitherTheSpanNorTheMatchersChangeABit`, three alternate runs on a busy machine | 9.7 to 10.2 s | 2.4 to 2.8 s |

Resets, tears and the other flaws of those worlds were unchanged. The last row has the later fixes too, and other work on elections.
Without grades a late queue does not pass the lead, and 736 of those worlds have rounds of two replicas.

## It is not by construction

The rule applies only near an edge, and only where the replicas agree. Each scan of fresh seeds found an edge that it did not see.
One scan found about 1 world in 750 before these fixes, and another 4 in 8,000. After most of them that second scan had 1, seed 813,218. A third then found 1 in 3,000, which is the last row.

| Seeds | What was missed |
|---|---|
| 4926, 202,497 | A join judges a round by the other side's next sample, which a series that ends does not have. Its edge is before its marker. |
| 7067 | The fast path took a series with one copy to need no merge. |
| 1427 with rules apart | The search for a leader's omitted round took another group's beat. |
| 101,482 | A replica that was back after hours had yet to run a slow group, which then counted as unknown. |
| 105,003 | A replica that comes back writes no marker. |
| 500,198 | A scrape whose `up` was late passed for a round of rules 10 ms away. |
| 813,218 of `drawUnsteady` | A leader that had missed a round showed twice its interval. |
| 901,330 | A replica whose `up` had been late for hours took the lead, though its rounds were unknown. |

So more are likely, at a lower rate. Taking every series from its group's rounds, with no join of its own, would end the kind.
That needs the rules that fill in single series to be stated in terms of rounds, and was not tried.

## Wrong guesses

- Aligning every series near a change of leader seemed harmless. It added a marker to a steady series after a failed scrape.
  Doing so at every bridge gave 17 more worlds a gap or a hole, among 4,000 that were stored without grades. Both now need the series to end.
- That marker showed that one hidden round of a histogram turned the rule off for the whole read, so that a write changed the past untold. It now does so only nearby.
- Taking a scrape with no `up` as a round of its group doubled a label that was stored without grades (20,589). Such a round now has no group.
- A replica's round may be near another's cadence by chance. Once slow series were aligned, that cost a healthy pair samples.
- Beats skip the check against blocks, since they are always 1. A timetable is not, and the log's random test saw one change. None is now given to a round that may be in blocks.
- An edge whose group is known for no time at all made a read panic. Only the oracle's fresh mixes found it.
