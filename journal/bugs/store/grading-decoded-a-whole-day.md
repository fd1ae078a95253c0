# Grading decoded a pair's whole day (31.6)

**Found by** a model that tested upgrades. After an upgrade from 0.4.1 a raw node with a ceiling of 256 MiB took 1,041 MiB, and under a limit it died at each start.

**Cause.** The pass that grades slow pairs selected by a target's labels. A rule's `{job="node"}` matches every host's series, and all were decoded and kept before they were filtered.
The end that it kept of each series also kept that series' whole array. Ordinary writes of slow pairs read their schedules in the same way.

**Fix.** `visitCopies` selects the target exactly, tests the labels first, and decodes one series at a time into one buffer. The ends are copied. The log is still marked as ungraded, so a store that was crashing opens and finishes.

**Test.** `TestGradingThePastHoldsOneSeriesAtATime`, for both triggers. **Cost.** None.
