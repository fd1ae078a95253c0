**Replaced.** This entry is about a mechanism that is gone. Its subject: cortex as the store.

# A move from the embedded store to Cortex dropped each -0

**Found by** the independent check of the operator's tools.

**How it showed.** After `--replace-store`, Cortex had 20 of 40 acknowledged samples, and answers warned for good.

**Cause.** For Cortex an agent turns -0 into 0. What it sent again then conflicted with its own copy.

**Fix.** What comes from the copy is not checked against it.

**Test.** `TestANegativeZeroMovesFromTheEmbeddedStoreToAForeignOne`.
