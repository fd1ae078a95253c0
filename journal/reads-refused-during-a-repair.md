# Most queries were refused while agents repaired a ring

**Found by** the power cuts at fleet size: of 9,991 queries, 6,001 were refused and 414 timed out. None was wrong. **Open.**

**Cause.** A ring that may have lost writes is not read until each agent has sent them again, or has had 5 minutes. Summaries stop too where they need a stand-in.
So the refusals last as long as the resend, which took 2 to 3 minutes there, or 5 minutes if one agent is dead.

**What has changed.** A planned query's wait for raw [is no longer renewed](bug-eviction-renews-the-wait.md). An agent that has moved, lapsed or been removed is not waited for. That run was not repeated.

**Options for the rest,** of which none was built:

| Option | Why not |
|---|---|
| Read at once, with a warning | The answer lacks samples that are about to come back. A warning is for those that nobody can send. |
| Stop waiting for an agent that is late | A paused or cut-off one looks the same, and has the samples. While reads are refused, a [second value](bug-rival-of-an-early-sample.md) cannot replace one of them. |
| Refuse only the reads that match a silent agent's sources | Nearly every dashboard query reads all hosts. |

**Test.** `TestReadsDoNotWaitMinutesForADeadAgentAfterALoss`, which is expected to fail.
