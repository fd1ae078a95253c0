# Open: a claim just before all controllers die takes queries off summaries

**Found by** the history checker, when one fault's repair moved a host to another agent, and the next killed all controllers within the same second.

**How it showed.** An engine failed every round with "hosts have enrolled that this node does not know", so planned queries went to raw until a controller returned. No answer was wrong, and no write was lost.

**Cause.** A claim is acknowledged once its marker is in the raw store, and engines and aggregators poll the catalog each second. A node that missed the claim sees the marker, and rightly stops. Only the controllers have the roster.

**An attempt.** Before each marker, the controller had every engine and aggregator fetch the change, waiting up to 200 ms, for a burst of 10 markers and then one in 4 s. The test below passed.
But 60 seeds of the simulation then missed two of its planted bugs, which both need a node that is behind on its rosters. It would have hidden that state from the tests without removing it, and was not kept.

**Not built.**

- Holding each claim until every node has it would add a second or two to each new source's first write, and make it depend on the slowest node.
- Waking the nodes at each change narrows the window and does not close it, and multiplies what a starting fleet costs the controllers.
- Rosters in the raw store would close it. That is a new format, and a second way to read the catalog.

**Test.** `TestSummariesOutlastControllersThatDieJustAfterAClaim` in `test/simulation`, which is marked as expected to fail.
