# Cortex refused native histograms far under the stated limit

**Found by** the independent check of Cortex.

**How it showed.** Agents take a histogram of up to 1 MiB. On Cortex, one of over 16 KiB got a 400. The manual then said that no setting changes this, which was wrong.

**Cause.** Cortex has a second limit on a histogram's size, which only a flag sets, and not its file.

**Fix.** `terrace cortex` gives that flag, unless the operator has, or the program's help does not list it.

**Test.** `TestCortexTakesAHistogramOfTheMostBuckets` in `test/cluster`.

**Cost.** Each start runs the program once more, for 0.1 s. Cortex's limit guards its memory against direct writers, who may now send such histograms too.
A ring in which some replicas still have the old limit was not tried.
