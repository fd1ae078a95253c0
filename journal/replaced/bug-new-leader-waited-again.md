**Replaced.** This entry is about a mechanism that is gone. Its subject: finding lost writes by pulses and receipts.

# Each new leader waited five minutes again for a dead agent

**Found by** the independent check of the core.

**How it showed.** The store was restored while an agent was dead, and the controller restarted 4 minutes later. Raw reads were refused for 545 s, and for 304 s without the restart.
With two changes of leader it was almost 13 minutes.

**Cause.** The wait ran from when the present leader had told the agents, which only its memory had.

**Fix.** The time waited is saved with the ring, every 5 s. It is a duration, so no wrong clock shortens it, and time without a leader does not count. A new leader waits for the rest,
but at least as long as a running agent takes to look: 12 s, or 75 s on Cortex.

**Test.** `TestANewLeaderGoesOnWithTheWaitForAgents`.

**Cost.** One optional field in the catalog's record of a ring. If the whole fleet stops late in the wait, agents that are slow to start are warned of sooner.
