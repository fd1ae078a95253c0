**Replaced.** This entry is about a mechanism that is gone. Its subject: cortex as the store.

# Two agents acknowledged two values for one sample on Cortex

**Found by** reading, and reproduced by the independent check of Cortex. The agent that had a source first answered 204 to 99, where another had acknowledged 1, and the store then showed 99.

**Cause.** Cortex answers 200 to a conflicting late sample. An owner goes by its own copy for live samples, and was not told that a second agent had claimed its source.

**Fix.** The leader tells the owner before it answers the second claim. The owner then reads the store round each write, until the controller says that it is alone again.
An agent that was down could not be told, so after a start it asks once for each source.
The first version had the news void any claim that was under way. Two agents that claimed one source together could have voided each other's without end.

Asking the controller for every batch was rejected: the default fleet makes 2,700 a second, and a replica takes 1,000 calls from agents.

**Tests.** `share_test.go` in `internal/role/agent`.

**Cost.** A second writer's first write waits up to 1 s for an owner that is silent.

## An owner that cannot be told, and two writes at once

Both were left at first, since Cortex has no conditional write. Two agents that were sent rival values together showed it within 7 tries: the value that stayed was the one that got the 400.

- If the call to the owner fails, the leader leaves word in the store, and an owner looks for that before each write (`agent/rivals.go`).
  Making the second writer wait until the owner's knowledge has expired would need fewer reads, but would hold up every failover from a dead machine.
- Agents that share a source take turns at the leader (`controller/reserve.go`). Each names its series with a digest of their samples, and waits only while another has other samples of one of them
  at overlapping times. So shards of one sender, and a repeat at another agent, wait for nothing. A lock for each source would have put all of a balanced sender's requests in one line.
- In its turn an agent always reads first. The store's client had skipped that for a live sample that followed its own last one.

## No controller, and the first claim

Turns left three holes: no controller or over 500 turns a second, a new leader that does not know the old one's turns, and the write that an owner has under way as a second agent first claims its source.

- **Flags.** Cortex shows a write to every later read, which is all that mutual exclusion needs. An agent stores a flag, and then reads the others' (`agent/flags.go`).
  A flag has a key, and those with one key do not exclude each other. A turn gives the leader's key, so safety rests on the flags, and the leader only lets more writes run at once.
- **The second claim fails** until the owner has ended that write. If the owner is silent, it fails for 45 s, by when no attempt can still land.
  At first the whole enrolment failed. The independent check of the fix showed that each host of a staggered failover then restarted the wait of all, new hosts too, for up to 129 s.
  The reply now names the contested sources (`TestAFailoverFromAFrozenAgentHoldsUpOnlyItsOwnHosts`).

| Not chosen | Why |
|---|---|
| 503 for a shared source without a turn | Hosts behind a balancer would stop with the controller, and the fleet could make only 500 such writes a second. |
| Flags only when there is no turn | An agent that has a turn and one that is cut off from the leader would not see each other. |
| Flags alone, with the digests in them | That is a second sample for each series, or a new series for each write. |
| Owners raise flags too | It would spare the 45 s, for two more pushes on every write of the fleet. |

**Tests.** `rivals_test.go` in `internal/role/agent`, and `reserve_test.go` in `internal/role/controller`. `TestTwoAgentsOnCortexAcknowledgeOneValue` in `test/cluster` runs on real Cortex, as does its twin `...WithoutAController`.

**Cost.** One more read of markers for each write on Cortex. A write to a shared source makes two calls to the controller, two more pushes and up to three more reads of markers.
A sender that fails over from a silent machine gets 503 for 45 s.

**Left.** Cortex cannot be fenced, so a push that a frozen replica or a proxy holds for over 25 s can land after its flag has lapsed.
`test/known/cortex/held-push-replaces-a-sample.py` shows it: all 50 acknowledged values were replaced. Keeping a lapsed turn until its agent returns would refuse a sender's honest repeat for good, since a digest differs with the batch.
An owner that can read neither the controller nor the ring with its `~shared` markers does not hear of a second writer.
