**Replaced.** This entry is about a mechanism that is gone. Its subject: markers, claims and direct writes.

# A stopped agent whose host had moved was never late

**Found by** the independent check of the operator's tools.

**How it showed.** A host's sender moved to another agent, and the first agent stopped. Status listed nobody, and `terrace node remove` said to wait until it did.

**Cause.** An aggregator reported only the owners of sources as late. A source with two writers has no owner.

**Fix.** It reports each silent agent that holds a claim, shared or dormant. The former member of an agent that has moved is left out once that agent is its deputy: nothing is down then.

**Test.** `TestAStoppedAgentWhoseHostHasMovedIsLateAndCanBeRemoved` in `test/simulation`.

**Cost.** Such an agent counts for `TerraceAgentsLate` until it is removed, as any other stopped one does.
