# Open: a count, a refusal and a warning that no fault allows, on Cortex

**Found by** the history checker, with seed 60173 at commit 0292e33. Other work had overloaded the machine: its load average passed 260 on 32 cores. No value was wrong, and no sample was lost.

| How it showed | What is known |
|---|---|
| Three seconds after a repair of `cut the power of Cortex`, one answer had `sources_behind` 9, where 1 to 4 was right. | Not traced. An earlier run had 12 for at most 11. |
| One raw read was refused for lost writes, a second after `kill all controllers in a rollout` began to be mended. The ring had been whole for 41 s, after `lose a replica's disk after another froze`. | Not traced. |
| After `clone a stopped agent`, which destroys the clone, the leader opened losses on all three rings, though no fault was on them. Answers then warned of the clone for good, and the next fault's wait for answers with no other warning timed out. | The losses opened at the peak of the load, so replicas had probably fallen silent. The leader cannot tell that from a replica that missed writes. Not confirmed. |

**Fix.** None has been tried.

**Test.** Only the history checker shows these, and not in every run. None has a test of its own yet.
