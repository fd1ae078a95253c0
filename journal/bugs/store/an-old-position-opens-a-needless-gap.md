# An old position opens a needless gap (31.25)

**Found by** seed 159 of the simulation, at commit 7530e762. Any change of the code deals the seeds anew, so it need not show on another.

**How it showed.** The bucket went back twice within a minute. Five minutes later, just after the admin had cleared the gaps, log 1 recorded another, for a record of before the first loss. Answers then warned. No sample was lost by it.

**Cause,** from that seed's calls and by reading. The second loss took the first one's gap with it. An aggregator that loaded the shard afterwards showed a position which the first loss had taken.
`storedGap.explains` lets a gap stand only for records of its own epoch, so the cleared gap of the second loss did not. That code is as in 0.5.0.

**It may have failed CI.** At aff3cf34, seed 10 failed once with the same message, on the ordinary runtime. It then passed 311 times of 311, so there is no trace, and the same cause is a guess.

**Fix.** [A cleared gap stands for the losses before it](../../decisions/a-cleared-gap-stands-for-earlier-losses.md), whatever the clocks said.

**Tests.** `TestAnOldPositionOpensNoGapAfterALaterOneIsCleared` takes a whole cluster's store back twice, and then shows it the old heads. It fails without the fix, in a folder and in a bucket.
So does `TestAClearedGapStandsForEarlierLosses`. The other tests in `objectlog/earlierloss_test.go` demand a gap for each kind of later loss. Those of a wrong clock and of a later fork were seen to fail without their conditions.
Seed 159 was not run again, since the code has changed. Nothing proves that seed 10 had this cause.

**That made a new bug,** which a model testing the fix found. An agent that the store did not know returned after the clearing, and resent 1.5 million samples with no gap.
In two runs, 10 and 12 answers showed a part of them with no warning, where 0.5.0 gave 503. A lost record that an agent shows now opens a gap as it did in 0.5.0.
`TestAnAgentThatShowsAnOldPositionOpensAGapThoughALaterOneIsCleared` fails without that. The tester's script then got 503 in 3 runs of 4, and in 3 of 3 with 0.5.0.
In the fourth, a second gap had been found and cleared, probably for the agent's own epoch.
As in 0.5.0, such an agent opens no gap if the cleared one was for its records' own epoch.

**Cost.** Two optional fields in a gap, and 16 of a nonce's random bits.
