**Replaced.** This entry is about a mechanism that is gone. Its subject: finding lost writes by pulses and receipts.

# A backup that had the last pulse was served as whole

**Found by** reading, and by the independent check of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| A backup under a second old: 1 for 2, with no warning, until the agent looked. | It looked like a plain restart. | The store reports its folder's [origin](bug-agent-restored-with-the-store.md) and its machine's boot. If either has changed, agents are asked. |
| A backup that was taken while no controller ran, with the agent away: 1 for 2 from 12 s on. | Silence counted as "nothing lost". | For a copy, silence is warned of until the agent has looked. |
| An agent took a minute to send 8 hours again. From 13 s on, answers were empty, and exact. | It gave its answer only after the resend. | An agent that finds a marker gone first tells the controller, which opens a loss. That also covers one that returns after the 12 s. |
| A snapshot of the running store's disk, with the agent away: no warning. From reading. | It looks like a loss of power, which loses nothing. | After another boot or on another device, silence is warned of too, unless the last run that the leader saw had stopped cleanly. |
| A store that was stopped and moved by copying warned for good of an agent that had just died. | Every copy counted. | Not one of that run's clean stop, if the leader has watched since. |
| A machine with the store and its controller went back to a snapshot from when it was shut down, with the agent away: no warning. From reading. | It looks like a planned restart. | It counts as one only if the last pulse is under 15 minutes old. |

Warning of a silent agent after every unwatched start was rejected. Each resume of a cluster with a retired agent would warn for good, and rebuild the plan.

The first fix had an agent report the markers that its log brought back after a crash, which opened a mended loss again. The independent check of it found that.
An agent now reports none that a notice covers (`TestAMarkerThatIsGoneIsReportedUnlessItsLossWasAnnounced`).

**Tests.** In `internal/role/controller`: `TestACopyOfTheStoreIsWarnedOfUntilEachAgentHasLooked`, `TestAgentsLookAfterTheStoresMachineHasRestarted` and `TestAMarkerThatAnAgentFindsGoneOpensALoss`.
`TestASnapshotThatHasTheLastPulseIsWarnedOfWhileAnAgentIsAway` and `TestAStoreThatWasStoppedCleanlyLeavesNoWarningOfADeadAgent` there too, and `TestASnapshotOfAStoppedStoreIsWarnedOfWhileAnAgentIsAway`. `TestARestoreThatNoPulseShowsIsWarnedOf` in `test/cluster`.

**Cost.** After a loss of power, a shutdown of over 15 minutes with no controller running, or a move by copying that no leader watched, answers warn of agents that had died in the last 90 minutes. If they never return, that stays.

**What remains.** An agent may write without a controller until it has been silent for 90 minutes. So take two histories: in one a silent agent has written nothing, and in the other it wrote once
to a run of the store that a snapshot has undone. Every node that is left has the same state in both. Any rule therefore either warns for nothing in the first, or misses the hole in the second.
Only a store that took no writes without a controller would tell them apart, and writes are promised to outlast the controllers. Each way out was built and tried.

| Attempt | Result |
|---|---|
| Warn after every unwatched restart of the machine | It finds every such snapshot, and a planned restart with a dead agent warns for good. So a snapshot that is under 15 minutes old still passes (`TestASnapshotThatIsMinutesOldIsWarnedOfToo`). |
| After a loss of power, excuse an agent whose last known write is over 2 minutes old | The false warning goes, and so does the true one of `TestASnapshotThatHasTheLastPulseIsWarnedOfWhileAnAgentIsAway`. |

An agent that was [removed](../bugs/status/remove-did-nothing.md) beforehand causes no warning. One whose disk was emptied as well has no marker to look for.
