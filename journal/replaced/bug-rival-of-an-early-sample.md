**Replaced.** This entry is about a mechanism that is gone. Its subject: finding lost writes by pulses and receipts.

# After a restore, a rival replaced a sample that was stamped ahead

**Found by** the independent check of the fixes for lost writes.

**How it showed.** A sample that was stamped 2 minutes ahead was acknowledged, and a restore took it. A second agent then acknowledged another value, which stayed.

**Cause.** The gate for writes let a sample pass if it was stamped after the store's last start. It may have arrived 10 minutes earlier.

**Fix.** Samples up to 11 minutes after a start are checked too. For live ones the check is made once for each new connection, and not for each batch:
whoever wrote before that start had claimed by then.

A trial of that with no controller showed a second gap. On the embedded store an owner was never told of a second writer, and so passed the gate as the only one. It is now told, as on Cortex.

**Tests.** `TestASampleThatWasStampedAheadIsNotReplacedWhileItIsOwed`, and `TestASharedSourceWaitsForAControllerAfterTheStoreRestarts` in `test/cluster`.

**Cost.** While a loss is open, live writes of a source with several writers get 503, as do those of an agent that is refilling. So they do after a restart of the store, until a controller runs. Otherwise one call to the controller for each new connection to the store.

**What remains.** An owner that could not be told goes by its own copy while it reaches no controller. Once a loss is overdue, writes go on. A rival that comes then stays, and the first agent's receipt turns the warning into a lasting one.
`TestASampleIsNotReplacedOnceItsLossIsOverdue` shows it.

Keeping the gate shut until the first agent returns is the only way to stop that: while it is away, the second sees the same whether or not there was a first value.
It would have to refuse every sample of that host up to the loss. That is just the backlog which a sender brings when its agent has died, and a sender retries its oldest batch first.
So the host would send nothing for up to 46 hours, and lose its own queue. We kept the failover.
That was tried on real processes, with the first agent stopped. The second value got 503. So did the host's backlog, and its live samples 5 minutes after the restore. Without the change all three got 204.
Letting the first value win when its agent returns is no better, since the second was acknowledged too.
