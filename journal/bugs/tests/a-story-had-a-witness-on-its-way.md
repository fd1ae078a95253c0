# A story had a witness that was still on its way

**Found by** a run of CI, in which `TestAGenerationsNumberIsUsedTwice/an_agent_is_away` never ended.

**Cause.** The story takes the catalog back, and crashes every node that saw the lost generations. The raw node then started at the same instant.
Now and then it learnt of a lost record within milliseconds, most likely from a crashed node's request that was still on its way. It rightly opened a gap.
The story's agents are paused, so nobody mended that, and `Wait` had no time limit.

**Fix.** The story lets a second pass after the crashes. Nothing that it asserts has changed.

| With a limit on the wait | Failed |
|---|---|
| 7cd8f19c, before the new rollout | 5 of 218 |
| d08bdf4a | 10 of 262 |
| With the second | 0 of 458 |

A model that did not write the change read it, and found the test as strict.
