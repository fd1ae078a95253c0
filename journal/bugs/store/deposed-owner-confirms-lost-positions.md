# A deposed owner kept an agent from resending (bug 2.3)

A model checking a record of requests found it. A log's owner lost the bucket, another node took the log, and the store was restored. An idle agent resent 0 of its 100 samples.

**Cause.** `confirm` with a position needed no look at the fence, so the deposed owner answered from memory. That is right for "do these positions lie in one history?". The agent was asking whether the log still has them.

**Fix.** The agent's regular call states its debt, and the owner looks at the fence before it answers such a call. A deposed owner then fails or hangs, and the client finds the new one.

**What failed.** A second, fenced call before each check doubled the calls, and broke `TestAnAgentLeavesAloneTheLogsThatItHasNoUseFor`.

**Test.** `TestADeposedOwnerTellsNoAgentThatItsSamplesAreSafe`.

**Cost.** At most one look at the bucket for each agent, log and minute. Concurrent calls and writes share a look.
