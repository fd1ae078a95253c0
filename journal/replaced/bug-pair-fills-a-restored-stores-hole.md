**Replaced.** This entry is about a mechanism that is gone. Its subject: choosing an HA pair's replica at each write.

# An HA pair's backlog filled a hole that the agent then mended

**Found by** reading.

**How it showed.** The raw store was restored while one replica had a backlog. The agent found no samples of the leader, stored the backlog, and then sent the leader's again: 80 samples for 40.

**Cause.** The agent judged by the raw store alone, which lacks samples from a loss until they are sent again.

**Fix.** Where a backlog over 30 s old meets a gap in the store, it reads again with its own copy laid over the store. That copy is what it will send again.

**Test.** `TestABacklogFillsNoHoleThatTheAgentIsYetToMend` in `internal/role/agent`.

**What remains.** Only the agent that wrote the samples has that copy. One that took the pair over before the loss can still fill the hole. A scrape from the last 30 s can be stored beside the leader's.

**Tried.** Laying the copy over every read. With a new target of 150,000 series, that was half of the agent's processor time.

**Cost.** One more read for a backlog that fills a gap.
