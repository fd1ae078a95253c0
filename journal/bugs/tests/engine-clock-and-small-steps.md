# CI failed on a machine whose clock was being stepped (8.1)

**Found by** a model that ran CI on unchanged 0.4.0. All 8 clusters of the history checker's first stage had raw answers whose `as_of` lay 1 to 53 ms before the request.

**Cause.** An engine's clock ran on the monotonic one, and took up the wall clock only at a round's vote. That was a guess from reading, so it was reproduced first.
An overlay of `time.Now` stepped the wall clock of the checker and all nodes ahead by 5 ms each second, in one cluster with the fault `kill aggregator`.

| Build | Right | Stale |
|---|---|---|
| 3b452cf | 649 | 19, with CI's very message |
| With the fix | 677 | 0 |

Nobody watched the clock in the run that failed, so it is still an inference that this machine's was stepped.

**Fix.** The clock shows the wall clock whenever that is within a second of the voted time. A vote would have taken it anyway. After a step back it stands still, so that a ruler's request cannot seem older than a round that began before it.
A round no longer adds a small forward step to its `as_of`, which could have claimed writes from after it began.

**Not chosen.** Slack in the checker would have hidden a broken promise: a raw answer has no lag.

**Test.** `TestTheClockFollowsSmallStepsAtOnceAndNeverGoesBackForThem` failed by 6 ms before.

**What is left.** The checker records wall times. If the machine's clock steps back during a request, an answer can seem to end before its `as_of`. That has not been seen.

**Cost.** Three more readings of the clock and a lock, for each use. Not measured.
