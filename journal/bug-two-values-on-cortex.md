# Two agents acknowledged two values for one sample on Cortex

**Found by** reading, and reproduced by the independent check of Cortex. The agent that had a source first answered 204 to 99, where another had acknowledged 1, and the store then showed 99.

**Cause.** Cortex answers 200 to a conflicting late sample. An owner goes by its own copy for live samples, and was not told that a second agent had claimed its source.

**Fix.** The leader tells the owner before it answers the second claim. The owner then reads the store round each write, until the controller says that it is alone again.
An agent that was down could not be told, so after a start it asks once for each source.
The first version had the news void any claim that was under way. Two agents that claimed one source together could have voided each other's without end.

Asking the controller for every batch was rejected: the brief's fleet makes 2,700 a second, and a replica takes 1,000 calls from agents.

**Tests.** `share_test.go` in `internal/role/agent`.

**Cost.** A second writer's first write waits up to 1 s for an owner that is silent.

## An owner that cannot be told, and two writes at once

Both were left at first, since Cortex has no conditional write. Two agents that were sent rival values together showed it within 7 tries: the value that stayed was the one that got the 400.

- If the call to the owner fails, the leader leaves word in the store, and an owner looks for that before each write (`agent/rivals.go`).
  Making the second writer wait until the owner's knowledge has expired would need fewer reads, but would hold up every failover from a dead machine.
- Agents that share a source take turns at the leader (`controller/reserve.go`). Each names its series with a digest of their samples, and waits only while another has other samples of one of them
  at overlapping times. So shards of one sender, and a repeat at another agent, wait for nothing. A lock for each source would have put all of a balanced sender's requests in one line.
- In its turn an agent always reads first. The store's client had skipped that for a live sample that followed its own last one.
- The owner may have begun a write, without a turn, as the second agent first claims the source. That claim now waits for it, for up to 2 s.

**Tests.** `rivals_test.go` in `internal/role/agent`, `reserve_test.go` in `internal/role/controller`, and `TestTwoAgentsOnCortexAcknowledgeOneValue` in `test/cluster`.

**Cost.** One more read of markers for each write on Cortex: by arithmetic 19 cores for the brief's fleet. A write to a shared source makes two calls to the controller.

**Left.** Writes go on without a controller, and so without turns: while none answers, in an election, or past 500 turns a second. Two that overlap in time can then both be acknowledged.
So can the write that the owner has under way at that first claim, if it takes over 2 s or the controller cannot reach the owner.
