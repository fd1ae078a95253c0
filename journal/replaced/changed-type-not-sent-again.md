**Replaced.** This entry is about a mechanism that is gone. Its subject: finding lost writes by pulses and receipts.

# A series that had changed type was not sent again after a power cut

**Found by** the independent check of the core, at edd7e59.

**How it showed.** A series changed once from floats to native histograms, and its Cortex ring lost power. A minute after the repair, 36 of 100 answers had 200 of 300 samples, with no warning.

**Cause.** A resend spared any series with both types the samples that a read showed. One replica had kept them, and that read asked it.

**Fix.** Only [interleaved](interleaved-types-stop-cortex.md) types can harm Cortex, so only those series are spared, and only there. If any sample is spared, the receipt is short.

**Tests.** `TestASeriesThatChangedTypeOnceIsSentAgainWhole` and `TestASeriesOfInterleavedFloatsAndHistogramsIsSentOnlyWhatItLacks` in `internal/role/agent`.

**Cost.** A ring's loss is a lasting one if it reaches an interleaved series, which only an earlier release or a refill can have given an agent.

**Open.** Answers then warn for good though all is back, even after a clean restart of a ring of one process. The independent check of restores found that. `test/known/nodes/mixed-series-warns-after-clean-restart.py` is expected to fail.
A read cannot prove that two replicas have a sample, through whichever address. And no order of sending is safe: a replica puts the samples in one chunk with any late ones that it already holds.
Only a ring of one process could be taken at its word, which is not worth a case of its own.
