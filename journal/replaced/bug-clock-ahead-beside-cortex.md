**Replaced.** This entry is about a mechanism that is gone. Its subject: cortex as the store.

# A clock that is far ahead on a Cortex machine

**Found by** reading. [A clock that is hours ahead](wrong-clocks.md) has the background. The fear was that the replica on that machine takes a marker from the future, after which its writer can store none.

**For an agent it does not happen on a ring of separate machines.** An agent, its samples and the one replica that it wrote to were put 2 hours ahead for 70 s. That replica took the others' heartbeats for stale,
and refused every write. The agent's writes resumed 13 s after the clocks were set right. A bound on agents' positions was built and then removed, since it mended nothing.

**A lone controller** commits a position before any replica sees it, and compared its clock with one address of the store, which could be its own machine's.
It now asks every listed machine of the ring, and goes by two that agree. That case is from reading, and was not run.

**Tests.** `TestOneReplicasClockDoesNotSetTheCommonTime`. `TestWritesResumeAfterAnAgentAndItsCortexReplicaWereFarAhead` has the agent's case on real Cortex. It runs on request, since it builds Cortex again.

**What remains.** Most of a ring sharing the wrong clock, as on one machine. The cure would be a new series of markers. `TestWritesResumeAfterAClockThatTheRingSharesWasFarAhead` shows it.

**Tried:** an agent that believes no large step, however long it lasts. That passed the test's case of a step, and the agent's other tests. It failed the case of a start, where there is no earlier time to go by.
It was not kept. A machine that wakes from suspension, or whose slow clock is set right, makes the same step, and would issue positions hours in the past until its agent restarts.
By reading, a resend goes by those positions to tell when samples arrived, so that could turn an outage into lost samples.

Two other ways were argued, and not built.

- A longer `creation_grace_period` would let the markers in. But one agent's wrong clock could then move every replica's head hours ahead, and that refusal is how an agent learns that its clock is wrong.
- The agent could enrol as a new member, which has new markers. That needs a controller, whose positions are stuck too if it shared the clock.
