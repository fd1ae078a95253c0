**Replaced.** This entry is about a mechanism that is gone. Its subject: markers, claims and direct writes.

# An agent that died in its turn stalled all writes of another

**Found by** the independent check of restores, in the [fix for interleaved types](interleaved-types-stop-cortex.md).

**How it showed.** On Cortex, a host with a native histogram wrote through two agents, and one was killed in a write. A host that only ever used the other agent got 503 for 45 s.

**Cause.** A dead agent's turn lasts until its push can no longer land. The other agent's writer, which takes one batch at a time, waited for that with the batch already in its log.
Without a controller the same held for floats, behind the dead agent's flag.

**Fix.** The writer takes the turn before it logs a batch, and does not wait for it. Each request of a batch that gets none goes back to its sender's goroutine, and is offered again alone, for 20 s.
The writer waits behind a flag only while that is under 2 s old, which keeps the order among live agents.

Refusing the logged batch whole would have needed no new step, but each try would have cost a sync and a marker.

**Test.** `TestARequestThatWaitsForADeadRivalHoldsUpNoOther`. With the finder's script on real Cortex, the other host's slowest write took 45 s before, and 0.1 s after. The shared series waited 45 s in both.

**Cost.** A turn now covers the sync of the log too. A request that has met another's turn shares no batch.

**Left.** A batch that is already in doubt still waits for its turn in the writer. That takes a failure of the store and a rival's death together.
