# Two agents acknowledged two values for one sample on Cortex

**Found by** reading, and reproduced by the independent check of Cortex. The agent that had a source first answered 204 to 99, where another had acknowledged 1, and the store then showed 99.

**Cause.** Cortex answers 200 to a conflicting late sample. An owner goes by its own copy for live samples, and was not told that a second agent had claimed its source.

**Fix.** The leader tells the owner before it answers the second claim. The owner then reads the store round each write, until the controller says that it is alone again.
An agent that was down could not be told, so after a start it asks once for each source.
The first version had the news void any claim that was under way. Two agents that claimed one source together could have voided each other's without end.

Asking the controller for every batch was rejected: the brief's fleet makes 2,700 a second, and a replica takes 1,000 calls from agents.

**Tests.** `share_test.go` in `internal/role/agent`.

**Cost.** A second writer's first write waits up to 1 s for an owner that is silent.

**Left.** An owner that the leader cannot reach at that moment, while it can still write. And two writes that overlap in time, since Cortex has no conditional write.
