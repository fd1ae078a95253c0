# A backup that had the last pulse was served as whole

**Found by** reading, and by the independent check of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| A backup under a second old: 1 for 2, with no warning, until the agent looked. | It looked like a plain restart. | The store reports its folder's [origin](bug-agent-restored-with-the-store.md) and its machine's boot. If either has changed, agents are asked. |
| A backup that was taken while no controller ran, with the agent away: 1 for 2 from 12 s on. | Silence counted as "nothing lost". | For a copy, silence is warned of until the agent has looked. |
| An agent took a minute to send 8 hours again. From 13 s on, answers were empty, and exact. | It gave its answer only after the resend. | An agent that finds a marker gone first tells the controller, which opens a loss. That also covers one that returns after the 12 s. |

Warning of a silent agent after every unwatched start was rejected. Each resume of a cluster with a retired agent would warn for good, and rebuild the plan.

The first fix had an agent report the markers that its log brought back after a crash, which opened a mended loss again. The independent check of it found that.
An agent now reports none that a notice covers (`TestAMarkerThatIsGoneIsReportedUnlessItsLossWasAnnounced`).

**Tests.** In `internal/role/controller`: `TestACopyOfTheStoreIsWarnedOfUntilEachAgentHasLooked`, `TestAgentsLookAfterTheStoresMachineHasRestarted` and `TestAMarkerThatAnAgentFindsGoneOpensALoss`.
`TestARestoreThatNoPulseShowsIsWarnedOf` in `test/cluster`.

**Cost.** A store that is moved by copying warns of agents that had died in the last 90 minutes.

**What remains.** A snapshot of the whole disk that has the last pulse looks like a loss of power, which loses nothing. No answer warns until the agent is back.
`TestASnapshotThatHasTheLastPulseIsWarnedOfWhileAnAgentIsAway` shows it. An agent whose disk was emptied as well has no marker to look for.
