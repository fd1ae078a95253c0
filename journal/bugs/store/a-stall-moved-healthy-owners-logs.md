# A stall of the bucket moved the logs of healthy owners

**Found by** the simulation. `TestLogsStayWithOwnersThatOnlySeemDead` failed in about two runs of five after 72f1785a, the fix of 1.8. No release has the bug.

**Cause.** After a beat, an owner rests for as long as that write and the one before both took, so that a node with much faster writes can take its log. A stall of 27 s made one write fail after 15 s, and the next succeed after 12 s. The owner took that for a steady delay of 12 s, and was silent for that long on a healthy bucket.

**Fix.** A write that fails is no evidence of a steady delay, and resets it.

**Test.** `TestAnOwnerBeatsAtItsUsualPaceAfterAStall` tries each stall from 1 to 59 s, and fails without the fix. The simulation's test, unchanged, then passed 90 runs of 90.
