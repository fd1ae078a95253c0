# `TestOneMergeServesBothCopies` was unsteady

A model fixing the store saw it fail. It failed 11 of 90 runs on 699ba519.

**Cause.** The test ended its fault at a fixed time, which could fall within a pull. That pull had lost its calls to the usual
merger, so it rightly asked another, which had nothing cached.

**Fix.** The fault ends between two pulls. A model reviewing that found it less strict, so
`TestAFailoverCostsAtMostOneMoreMerge` ends the fault within a pull, and allows one more merge.
