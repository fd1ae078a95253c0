# A planted bug was caught only by luck

**Found by** CI, after changes to the object log: 300 seeds did not catch "a checkpoint that failed is taken to be absent".

**Cause.** The simulation meets that case about once in 300 seeds, and any change in the order of requests deals the seeds anew.

| Seeds from | 1 | 301 | 601 | 901 |
|---|---|---|---|---|
| 3b452cf | caught | caught | missed | caught |
| 1d2b1491 | missed | caught | missed | caught |

**Fix.** The same bug is now planted among the rare ones, where `TestACheckpointThatArrivesJustBeforeATakeoverLosesNothing` must catch it. That test is new, and stages the case: the older test of a checkpoint in doubt passed with the bug. The simulation, its seeds and its faults are unchanged.
