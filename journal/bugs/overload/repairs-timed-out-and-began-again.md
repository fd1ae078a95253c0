# Long repairs timed out, lost their work, and began again (30.5)

**Found by** the run on the whole fleet, where graphs were 17 minutes behind at the end. A model testing the limits then showed it with 250 hosts on half a core, which sent 15 minutes of late samples.

**Causes.** All of a shard's repairs took equal turns, and so all ended late. The shard's fetch and the engine's pull both ended after 3 minutes, however well they were going.
The engine then looked for gaps on the context that had just expired, which failed the finished bundles too. It also cut its next pull to a quarter, which made more calls.

**Fix.** [The decision](../../decisions/a-deadline-discards-no-work.md) has the options and the trace.

- A shard's fetch ends for lack of progress, and not for its age. Shortly before a caller's deadline, the shard answers that it is still at work. The next pull joins the fetch.
- Only a pull that gets no answer in time is shortened, or one whose shard has stalled.
- Repairs take places, three to a shard and plan. Those of over 15 minutes, as after a restore, have three of their own.
- Finished panes wait for the store's heads, for up to 3 more minutes.
- A live lane that stays slow takes all that it lacks at once, and those of long windows begin with that of the short ones.

**Tests.** In `TestRepairsThatOutlastTheirPullsCallEachAgentOnce`, 24 repairs of 80 slow agents take the least possible 1,920 calls. Before, none ended in 21 minutes.
`TestPanesThatHaveComeWaitForTheStoreAndAreNotPulledAgain`, `TestALaneThatStaysSlowLeavesNoHolesForRepairs` and `TestOverloadedLanesAskForTheSameTimesAndShortWindowsNeverWait` also fail without the fix.
`TestACallerIsToldInTimeToAskAgainAndLosesNoWork`, `TestASharedFetchEndsForLackOfProgressAndNotForAge` and `TestOneSlowAgentDoesNotHoldUpARowOfRepairs` guard its parts.

**Still open.** The script that showed the bug has not passed. It logs no timeout now, but its agents have almost no time to spare, and the decision has the runs.
Panes that a live lane has skipped still become repairs a few at a time, each of which calls every agent.

**Cost.** A shard may finish a fetch that nobody comes back for, within 10 minutes. While live lanes are overloaded, long windows wait for the short ones.
