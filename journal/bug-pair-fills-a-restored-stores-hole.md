# An HA pair's backlog filled a hole that the agent then mended

**Found by** reading.

**How it showed.** The raw store was restored while one replica had a backlog. The agent found no samples of the leader, stored the backlog, and then sent the leader's again: 80 samples for 40.

**Cause.** The agent judged by the raw store alone, which lacks samples from a loss until they are sent again.

**Fix.** It reads the raw store with its own copy laid over it. That copy is what it will send again.

**Test.** `TestABacklogFillsNoHoleThatTheAgentIsYetToMend` in `internal/role/agent`.

**What remains.** Only the agent that wrote the samples has that copy. One that took the pair over before the loss can still fill the hole.

**Cost.** Each such read also reads the agent's disk. A steady pair makes none.
