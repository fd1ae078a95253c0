# An old position opens a needless gap (31.25, open)

**Found by** seed 159 of the simulation, at commit 7530e762. Any change of the code deals the seeds anew, so it need not show on another.

**How it showed.** The bucket went back twice within a minute. Five minutes later, just after the admin had cleared the gaps, log 1 recorded another, for a record of before the first loss. Answers then warned. No sample was lost by it.

**Cause,** from that seed's calls and by reading. The second loss took the first one's gap with it. An aggregator that loaded the shard afterwards showed a position which the first loss had taken.
`storedGap.explains` lets a gap stand only for records of its own epoch, so the cleared gap of the second loss did not. That code is as in 0.5.0.

**It can fail CI.** At aff3cf34, seed 10 failed once with the same message, on the ordinary runtime. It then passed 311 times of 311, so there is no trace, and the same cause is a guess.

**A fix to try.** A gap whose span has no lower end could also stand for the records of epochs that had ended before it was written.
It must not trust times alone: a clock that was ahead would then hide a later loss.
