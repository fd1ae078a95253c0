# `upgrade --salvage` dropped samples with no gap (1.11)

**Found by** a model testing the operator's tools. A histogram of 40,000 buckets that 0.1.0 had acknowledged was gone, and no answer warned.

**Cause.** Flaws that were found before the import became gaps. Samples that the import itself left out were only refused, or with `--salvage` passed over.

**Fix.** One function now accepts flaws and returns their gaps. The import notes the times of what it leaves out, and the gap covers those.
Lowering the histogram's resolution was not tried: it would store another value than was acknowledged. So such a sample is still left out, with a warning.

**Test.** `TestSamplesThatASalvageLeavesOutBecomeAGap`.
