# A clock that was far ahead on a Cortex machine stopped its agent

**Found by** reading. [A clock that is hours ahead](wrong-clocks.md) has the background.

**How it showed.** An agent, its samples and the replica that it wrote to shared a clock that was 2 hours ahead for over 45 s. The replica took its markers. Once the clock was right, every write got 503.

**Cause.** All that the agent compared its clock with was the same clock. A lone controller asked one address of the store, which could be its own machine's.

**Fix.** Before a position jumps by over 6 minutes, both ask every listed machine of the ring for its time, and go by two that agree.

**Test.** `TestAClockThatIsFarAheadOfMostReplicasLeavesNoPositionInTheFuture`.

**Cost.** Three small calls at an agent's first write, and at one after 6 idle minutes.

**What remains.** Most of a ring's clocks being wrong alike, or a ring behind one address. The cure would be a new series of markers.
