# A second value took a lost sample's place (bug 2.5)

A model testing the operator's tools found it. After a restore, a rival sender's value came before an idle agent's resend. It got a 204, and replaced an acknowledged value for good.

**Cause.** The store had lost the first value, so it took the second for new, and then refused the resend.

**Fix.**

- Through the same agent: a log that lacks the agent's newest position stores nothing of the write. The agent holds a write for up to 5 s while it may owe samples of that source at those times, and then answers 503.
- Through another agent: the owner answers 503 to a new sample from before the gap was found, while another agent of that source is expected to resend. An agent is expected for 2 minutes, and then for as long as it keeps saying that it owes.

**What was rejected.** Holding the place for an agent that is down. A host that has moved to another agent sends its backlog first, and so would send nothing until an admin gave the first agent up. The same goes for the other replica of an HA pair. Letting the resend replace the second value would break that one's acknowledgement instead.

**Tests.** `TestALostValueKeepsItsPlaceUntilItsAgentHasResentIt` and `TestAnAgentThatIsDownHoldsUpNoBacklogForGood`.

**Cost.** After a restore, the backlog of a source with several agents waits for their resends, or for 2 minutes if one is down. Samples with later times do not wait.

**Still open.** A second value can still win if the first agent is down for over 2 minutes, or first wrote the source after the backup, or the sample is dated after the restore, or is written straight to the store. Rules write that way, and must not wait. `TestALostValueKeepsItsPlaceWhileItsAgentIsDown` shows the first, and is marked as expected to fail.
