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

**The rest.** [A second decision](../../decisions/catching-up-on-starved-agents.md) traces why live panes took minutes to catch up, and has the runs. The script then passed three times in a row, unchanged.
A starved agent now has one call for all classes, and keeps the memos that it has begun. A lane that catches up leaves no panes to age into repairs.

`TestAfterABacklogEachAgentIsAskedOnceForEachPane` is the script's small form, on a whole simulated cluster. It fails without the change to lanes, as `TestALaneThatHasFallenBehindLeavesNoHolesForRepairs` does.
`TestAStarvedAgentIsStillCalledOnceForAllClasses` and `TestLiveCallsThatAreAllCutShortStillLeaveTheirMemoAndSheet` fail without theirs.

**Cost.** A shard may finish a fetch that nobody comes back for, within 10 minutes. While live lanes are overloaded, long windows wait for the short ones.
