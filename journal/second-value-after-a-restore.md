# A second value took a lost sample's place (bug 2.5)

A model testing the operator's tools found it. After a restore, a rival sender's value came before an idle agent's resend. It got a 204, and replaced an acknowledged value for good.

**Cause.** The store had lost the first value, so it took the second for new, and then refused the resend.

**Fix, for a value that comes through the same agent.** A log that lacks the agent's newest position stores nothing of the write. The agent holds a write for up to 5 s while it may owe samples of that source at those times, and then answers 503.

**Test.** `TestALostValueKeepsItsPlaceAtItsOwnAgent`.

**Cost.** An agent's first write after a loss is sent twice. Each write is scanned once more for its times, which was not measured.

**Still open, through another agent.** That is the case that was found. `TestALostValueKeepsItsPlaceAtAnotherAgent` shows it, and is marked as expected to fail.

**What failed.** The owner answered 503 to a new sample from before the gap, while another agent of that source was on the gap's roster. It did so for 2 minutes, and then for as long as that agent kept saying that it owed. The script passed. But the store cannot tell a second value from a backlog, so a host that had moved to another agent could not write meanwhile. That breaks the promise that writes go on. `TestAnAgentMendsWhatOnlyItHas` and `TestABeatThatTheStoreWillNeverHaveIsInNoPane` failed for it, and the change was undone. An idle agent calls only once a minute, so no shorter wait would do. Letting the resend replace the second value would break that one's acknowledgement instead.

**Left to try.** The owner could call the awaited agent, and ask for the times that it owes. That would not help while the agent is down.
