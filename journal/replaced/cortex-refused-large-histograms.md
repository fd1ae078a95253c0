**Replaced.** This entry is about a mechanism that is gone. Its subject: cortex as the store.

# Cortex refused native histograms far under the stated limit

**Found by** the independent check of Cortex.

**How it showed.** Agents take a histogram of up to 1 MiB. On Cortex, one of over 16 KiB got a 400. The manual then said that no setting changes this, which was wrong.

**Cause.** Cortex has a second limit on a histogram's size, which only a flag sets, and not its file.

**Fix.** `terrace cortex` gives that flag, unless the operator has, or the program's help does not list it.

**Test.** `TestCortexTakesAHistogramOfTheMostBuckets` in `test/cluster`.

**Cost.** Each start runs the program once more, for 0.1 s. Cortex's limit guards its memory against direct writers, who may now send such histograms too.

## While replicas have different limits

The independent check of this fix upgraded one replica of three. That one took a histogram of 24 KB, the retry got a 400 from another, and the sender got a 204 since a read showed the sample.
That refusal now stands whatever a read shows (`TestAHistogramThatOneReplicaAloneHasTakenStaysRefused`).

## An emptied replica in such a ring

The same check upgraded two replicas, and emptied one of them. Raw answers then had 20 of 80 acknowledged histograms, and warned for good that agents no longer had them.

**Cause.** While the emptied replica stayed out, the other upgraded one could not reach a quorum, so each agent moved on to the old one's address. It took that one's 400 for the ring's, and signed short.
The samples came back only when a later fill happened to use another address.

**Fix.** What is sent again is offered to every address if one finds it too large (`rawclient/oversized.go`). The refusal is final only if all give it. Otherwise the series waits, as at a limit on series, and the agent signs nothing until it is stored.

**Tests.** `TestAReplicaOfAHalfUpgradedRingGetsItsLargeHistogramsBack` in `test/faults` got 84 of 85 samples before. `TestNoOneReplicasLimitDecidesWhatIsSentAgain` is quick. The finder's script now gets all 80 or a refusal, and no warning.

**Cost.** Raw reads of such a ring are refused until the emptied replica is back and filled: about 110 s in that script. Behind a balancer there is no other address to try.

**Left.** With one replica upgraded, a histogram that got a 503 and then a 400 stays on that replica, and shows in some answers (`TestAHistogramThatAHalfUpgradedRingRefusesNeverShows`). Cortex cannot take a sample back.
A 503 until all are upgraded would keep the answers true, but hold up all that sender's series for as long. It was not built.
