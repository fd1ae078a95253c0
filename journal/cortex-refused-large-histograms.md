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

**Left.** A histogram that was refused so stays on that one replica, and shows in some answers. With two replicas upgraded, the third cannot be filled with such histograms. If one of the two then loses its disk, answers are short for a minute, and warn for longer. The cause of that warning was not traced.
