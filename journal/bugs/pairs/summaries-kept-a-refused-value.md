# Summaries kept a value that the store had refused (bug 33.4)

A model that tested the core found it. One write had a series under `__replica__="a"` and again under `prometheus_replica="a"`. The store kept 1, and summaries answered 1000.

**Cause.** The agent stores both under the same labels, after the request's series were made distinct. The raw node merged them, and put every refusal on the first. So the agent's copy dropped the first's samples and kept the second's.
A scrape with and without the agent's own `host` could do the same.

**Fix.** The raw node reports each refusal on the series that had the sample. A write with repeats is sent with its labels, since a continuation cannot be merged.
Merging in the agent was the other option. It would have missed a large write, whose repeats may lie in two pieces, and agents that are yet to be upgraded.

**Tests.** `TestTwoSeriesThatAreStoredAsOneLeaveNoRefusedSampleInTheCopy`, and the agent's `TestRandomFaults`, which now makes such writes and fails without the fix.

**Cost.** One more hash of each series' labels in a write.

**Left.** A copy that 0.5.0 has spoiled is not repaired, since nothing records which samples those are. It lasts until they age out, after 51 hours, and its panes until the next rebuild after that.
