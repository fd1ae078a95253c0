# A second value took a lost sample's place (bug 2.5)

**Replaced in part.** Reservations [no longer expire, and cover more](../../decisions/only-a-word-ends-a-doubt.md).

A model testing the operator's tools found it. After a restore, a rival sender's value came before an idle agent's resend. It got a 204, and replaced an acknowledged value for good.

**Cause.** The store had lost the first value, so it took the second for new, and then refused the resend.

**Fix, for a value that comes through the same agent.** A log that lacks the agent's newest position stores nothing of the write. The agent holds a write for up to 5 s while it may owe samples of that source at those times, and then answers 503.

**Test.** `TestALostValueKeepsItsPlaceAtItsOwnAgent`.

**Cost.** An agent's first write after a loss is sent twice. Each write is scanned once more for its times, which was not measured.

**Fix, for any other writer.** The log reserves the times that an awaited agent may owe, and answers 503 to another writer's new sample at those times. Repeats pass.

- Until the agent has said which sources and times it owes, they are all before the gap. It then says so after each hour that it resends, newest first.
- An import waits, where a write is refused.
- An agent that has written to this owner, and was told of no loss, gets no reservation.
- A reservation ends if its agent does not call within 45 s, or later falls silent for 2 minutes.

An idle agent now calls every 15 s, where it called each minute, so that the first wait can be short.

**Tests.** `TestALostValueKeepsItsPlaceAtAnotherAgent` and `TestALostValueOfANewSourceKeepsItsPlaceDuringASlowResend`.
`TestADeadAgentHoldsUpOnlyBacklogsAndNotForLong` bounds the cost.
`TestRandomFaults` required the store to take at once a direct write that could replace a lost value. It now repeats the write after that one error.

**Cost.** After a loss, a log's backlogs wait until all its agents have called, or for 45 s if one is down. A sample at a time that is owed waits for that hour's resend.

**What failed.** A first attempt reserved all times before the gap for the whole resend, and for every agent on the roster.
A host that had moved could then not write, and two tests failed though their agents owed nothing. It was undone.
The second attempt at first waited 2 minutes for a silent agent. `TestAnAgentMendsWhatOnlyItHas` allows a write one.
It also exempted a source if the log knew the writer as one of its own, and not the awaited agent. A model testing the fix got past that with one fresh sample, and with a host that had moved.
It got past with an import too, and through a full agent: see `TestAnImportWaitsForALostValue` and `TestALostValueKeepsItsPlaceAtAFullAgent`.

**What no fix can do.** While the agent with the only copy is down, a second value and a backlog look alike. The store must take both, or hold every backlog until an admin acts.
It takes them after 45 s, and at once if their times are after the gap was found. Letting the resend replace the second value would break that one's acknowledgement instead.
`TestALostValueKeepsItsPlaceWhileItsAgentIsDown` shows this, and is marked as expected to fail.

**Two more ways, while the agent runs.** A model checking a record of requests found them, with second-value-wins-while-its-agent-runs.py. Both last until that agent's next call, at most 15 s.

- The store's disk was lost, and the agent joined after the backup, so no roster has it. Reserving for unknown agents would hold up every sender's queue after every loss.
- The sample is from a fast clock, and so is after the gap was found. Reserving those times would refuse all fresh samples for 45 s whenever one agent is down.

Neither was built.
