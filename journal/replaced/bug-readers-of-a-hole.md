**Replaced.** This entry is about a mechanism that is gone. Its subject: finding lost writes by pulses and receipts.

# Not every reader waited for a hole to be mended

**Found by** the history checker on a later change, and by the independent checks of the record of requests and of the write path.

**How it showed.** After a restore or a power cut:

- An agent compared a second value with the hole and took it, so an acknowledged 100 became 7 for good.
- An agent that had just become a deputy refilled its copy from the hole. 152 answers were wrong.
- The store's own query API, an engine that was cut off from the controller, and any engine while no controller ran, gave 10 for 20 as exact.

**Cause.** Only engines and aggregators had a guard. Without a controller it looked for the last pulse that it had been told of, which any later backup has.

**Fix.** One rule for all: a ring is trusted only if the leader has checked the processes that now run it, and it has no open loss.

- Each pulse carries the verdict of the look before, with the newest start that was checked. A reader that cannot reach the controller compares that with the machines. A pulse alone would not do, since it is written before the loss is found.
- The embedded store is told its standing each second, and holds users' reads after a start until it has heard.
- An agent's refills pass the same guard. So does a write of samples from before the store's last start, unless the agent is the source's only writer and has a whole copy. It is refused before it is logged.
- A batch in doubt that meets the guard is given up, since the other agent may have one too, and each needs its writer to mend the loss. One that was read from the log is not: it may have been acknowledged.

The first version had a reader wait 2 s for a frozen machine, after the 5 s that it takes to leave that address. The history checker failed it for 15 refusals.
The last machine of three now gets half a second, beside the reads of the pulses.

An earlier attempt asked the leader whether another member still owed those very sources, and kept postponed batches in memory. It let more writes through, but did nothing while no controller ran.

**Tests.** In `internal/role/agent`: `TestAConflictIsNotMissedWhileAnotherAgentOwesTheSample`, `TestTwoWritersWithBatchesInDoubtMendALoss` and `TestARefillDoesNotCopyWhatAnotherAgentOwes`.
`TestWhatAReaderTrustsWithoutAController` in `internal/protocol/whole`, and `TestTheStoresOwnAPIWaitsForTheLeader` in `internal/role/raw`.

**Cost.** A store that restarts while no controller runs refuses reads, and the backlogs of shared sources, until one is back. A late write to the embedded store costs one call to the controller.
