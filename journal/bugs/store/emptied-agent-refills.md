# An agent that was emptied, or full, could not resend (bug 2.6)

A model testing the operator's tools found it. An agent's disk was emptied, as the runbook allows. A later restore got back 83 of 1,201 samples.

**Cause.** An agent fetched only the times that panes needed, so it never became a second copy again.

**Fix.** When a receipt shows that a source has earlier records, the agent reads their headers. It fetches in the background the last two days of those that it wrote itself. Fetching every source that it touches was rejected: agents behind a load balancer would each copy the whole fleet.

**Test.** `TestAnEmptiedAgentBecomesASecondCopyAgain`. `TestAnEmptyDiskTakesWritesAndServesNewPanesFirst` required that nothing is fetched unasked, which was the bug. It now requires the opposite, and keeps its other checks.

**Cost.** One read of headers for each source that is new to an agent and not to the store. An emptied agent reads up to two days of its sources.

**Still open.** A source that never writes again is not refilled. An agent whose memory is full still keeps no copy of further sources, and then says that it owes nothing. `full-agent-cannot-resend.py` shows that. It needs a copy on disk with no index in memory, which has not been tried.
