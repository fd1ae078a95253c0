**Replaced.** This entry is about a mechanism that is gone. Its subject: markers, claims and direct writes.

# A claim just before all controllers died took queries off summaries

**Found by** the history checker, when one fault's repair moved a host to another agent, and the next killed all controllers within the same second. It failed 2 of 23 clusters in one run.

**How it showed.** An engine failed every round with "hosts have enrolled that this node does not know", so planned queries went to raw until a controller returned. No answer was wrong, and no write was lost.

**Cause.** A claim is acknowledged once its marker is in the raw store, and engines and aggregators poll the catalog each second. A node that missed the claim sees the marker, and rightly stops. Only the controllers have the roster.

**Fix.** Before each marker, the controller has every engine and aggregator fetch the change, and waits up to 200 ms for them. It makes at most 100 such calls a second, after a burst of 1,000.

A first attempt was given up because the simulation then missed two planted bugs, which both need a node that is behind on its rosters. That state still exists, when such a call is lost.
So three seeds in four now lose all of them, and meet it as often as before.

| Not built | Why |
|---|---|
| Holding each claim until every node has it | Each new source's first write would depend on the slowest node. |
| Rosters in the raw store | A new format, and a second way to read the catalog. |

**What remains.** A node that is slow or cut off at that moment, or a fleet that is enrolling faster than the calls allow, is left to the next poll as before.

Controllers that die during that round are [another bug](bug-controllers-die-in-a-claim.md).

**Test.** `TestSummariesOutlastControllersThatDieJustAfterAClaim` in `test/simulation`, which failed before.

**Cost.** A source's first write waits for one more round of calls.
