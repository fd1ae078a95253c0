**Replaced.** This entry is about a mechanism that is gone. Its subject: cortex as the store.

# Most queries were refused while agents repaired a ring

**Found by** the power cuts at fleet size: of 9,991 queries, 6,001 were refused and 414 timed out. None was wrong. **Open.**

**Cause.** A ring that may have lost writes is not read until each agent has sent them again, or has had 5 minutes. Summaries stop too where they need a stand-in.
So the refusals last as long as the resend, which took 2 to 3 minutes there, or 5 minutes if one agent is dead.

**What has changed.** A planned query's wait for raw [is no longer renewed](../bugs/overload/bug-eviction-renews-the-wait.md). An agent that has moved, lapsed or been removed is not waited for. That run was not repeated.

**Attempts at the rest.** The first two were built, and run with an agent that is paused through a restore of the embedded store.

| Attempt | Outcome |
|---|---|
| Stop waiting for an agent that aggregators call late | Reads were still refused after a minute. By reading, that is because a stand-in needs the store, so no round can find an agent late once the loss is open. |
| Wait for any agent only as long as one look | Reads went on after 15 s, and gave 60 for 84 with a warning, though the paused agent had the rest. Four of the controller's tests failed. A pause may cost time, but not a right answer. |
| Refuse only the reads that match a silent agent's sources | Not built: nearly every dashboard query reads all hosts. |

**Test.** `TestReadsDoNotWaitMinutesForADeadAgentAfterALoss`, which is expected to fail.
