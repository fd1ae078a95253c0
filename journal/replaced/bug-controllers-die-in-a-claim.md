**Replaced.** This entry is about a mechanism that is gone. Its subject: markers, claims and direct writes.

# Controllers that died in the middle of a claim took queries off summaries

**Found by** the history checker, with seed 60173, in "fill all controllers' disks". The causes are from reading, and were then forced in the simulation.

**How it showed.** Summaries stopped for want of a roster until the controllers had room again. No answer was wrong.

**Cause.** A controller whose disk is full ends just after a commit, which is the worst moment. [The earlier fix](bug-claim-just-before-controllers-die.md) left three ways in:

| What happened | Fix |
|---|---|
| An engine had the new catalog, and no aggregator had the roster that it names. | No write rests on a change that has no marker. Without a controller, the engine asks only for the rosters that the newest marker calls for (`catalog/unmarked.go`). |
| The replicas lost their majority, so no node could fetch the change. The survivor marked it all the same. | If a node could not fetch it, the change is marked only once a read has shown a majority. |
| A second claim was committed while nodes fetched the first, and the marker took its position. | The position is chosen before they fetch. |

An aggregator still uses the newest roster that it has, and an engine never goes back from its cursor. So a lost marker can mislead only those that have missed the change, as before.

**What remains.** A node that is slow or cut off for the 200 ms of that round, when all controllers die before its next poll.

**Test.** The three cases of `TestSummariesOutlastControllersThatDieInAClaim` in `test/simulation`.

The planted bug of an engine that trusts its rosters was caught by 1 of 300 seeds before this change, and by none after it, since any change of timing deals the seeds anew.
`TestAnEngineDoubtsItsRostersWhileTheControllerIsOutOfReach` now forces that situation, and gets a wrong answer from the bug every time.
The other planted bugs were then counted on 40 seeds. Seven were caught by at least 21 of them. A claim that does not rewind the cursor was caught by one, and now has `TestAClaimInTheMiddleOfARoundRewindsItsCursor`.

**Cost.** While a node is unreachable, each marker takes one more read of the catalog. Claims that come together may need one more marker.
