# A second import with other labels doubled sums (31.14)

**Found by** a model that listed what the journal admits. A run with a wrong or missing `--label` stored the same samples as other series, for good.

**Cause.** Nothing compared an import with what the store had under other labels, whether from an earlier import or from a live sender.

**Fix.** Before it writes, an import tries 32 series from each of up to four blocks of each set of external labels. It is refused if most of those whose values change are in the store,
at the same times and with the same values, under other labels. `--allow-doubles` takes it all the same.

It tries each block's first and last samples. A first version tried only the first, and a tester showed that it missed senders that began within the last block.

**Options.** Recording each import's labels would miss a live sender's, and cannot tell a wrong label from a second tenant's. The samples can.

**What is left.** Blocks whose tried series are all constant pass. So does an import from Mimir before the pair has written, since the store then has nothing to show.
It counts twice only where the pair later sends the same times, at an interval of over 12 minutes: `TestAnImportBeforeASlowPairHasWrittenCountsEachRoundOnce` is marked for that. Answers are still partial while an import runs.

**Test.** `TestAnImportIsRefusedIfTheStoreHasItsSamplesUnderOtherLabels`. **Cost.** Up to 256 small reads for each set of external labels.
