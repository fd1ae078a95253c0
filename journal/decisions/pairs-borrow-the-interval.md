# HA pairs: a series that shows no true interval is graded by the other replica's

**Problem.** A queue that became late just after missed rounds earned no [grade](pairs-grade-short-rounds.md), so a round was filled in series by series
from two replicas (the rest of 3.5). Six of the first 19,800 worlds of `drawAgreeing` had such a round. They had three causes.

| Seeds | Cause | Now |
|---|---|---|
| 18046, 19110 | A series' interval is the shorter of its last two gaps. After missed rounds both are multiples, and the other replica had to show the same. | It takes the other's interval, if its own is a multiple of that and its siblings' next round keeps to it. |
| 1107, 2479, 3165 | The replica had been away for over the two hours that a grader remembers, so its series had one sample and no interval. | A bucket, or a series of a first scrape, takes the other's interval too. A histogram's first round owes the buckets that it lacks. |
| 13460 | Both replicas are graded. One has a late queue, and the other has lost a request of a slower group. An election ranks them alike. | It is a matter of the election, and [a later entry](pairs-crossed-and-slow-faults.md) ends it. |

## Options

| Option | Verdict |
|---|---|
| Keep the shortest gap ever seen | Argued. A reload to a longer interval would never be learnt, and a recall could not rebuild it. |
| Borrow the interval as each sample arrives | Argued. Siblings in two requests could get different turns, and a recall takes series one at a time, in no order of time. |
| Remember series for longer | Argued. It only moves the limit. |
| **Borrow it when a series is judged** | **Chosen.** Turns still depend on a replica's own samples until a debt is found. Nothing new is stored, and there is no new constant. |

## Wrong guesses

- Any series with one sample seemed safe to judge. But a restart leaves a recorded label with one sample and no marker, while the other replica,
  after a restart of its own, still records it. Both were then graded short, and mix 990,151 had 276 doubles for 192.
- The second round after a return seemed early enough. With two groups, the replica can lead at its first (seed 1156 of `drawUnsteady`).

## Measured

`drawUnsteady` has one replica miss some of six rounds, with a queue that becomes late or loses a round among them. The design was tuned on these seeds.

| Worlds with the flaw, of 2,000 from seed 0 | Before | After |
|---|---|---|
| A round is of two replicas | 26 | 0 |
| A hole | 5 | 3 |
| A wrong count of samples | 1 | 0 |
| No label | 4 | 0 |
| A label is not of the rounds that are shown | 392 | 378 |
| A counter falls | 4 | 4 |

No world gained a flaw. In 200 mixes of the oracle from seed 990,000, the grades of 22 changed, and none of their counts of wrong points did.
The other 178 have the same grades at the same times. The three holes were [traced later](pairs-crossed-and-slow-faults.md), and the grader's cost was not measured again.
