**Replaced.** This entry is about a mechanism that is gone. Its subject: cortex as the store.

# Look-ups on Cortex missed loaded history and old blocks

**Found by** the independent check of Cortex.

**How it showed.** `/api/v1/series` gave nothing for a sample 5 hours old in a new ring. Any look-up without `start` left out all that was over 60 hours old.

**Cause.** For a range that ends before its oldest in-order sample, Cortex looks at its head's range. Label look-ups worked round that, and the list of series did not.
And with a start of 0, Cortex asks only its ingesters.

**Fix.** All look-ups share one function for their range. On Cortex it starts at 1 ms at the earliest, and runs to the present if it ends in the last 56 hours.

**Test.** `TestLookUpsOfAnotherStoreReachItsBlocksAndItsLateSamples` in `internal/storage/rawclient`.

**Cost.** On Cortex such a list also has the series that have appeared since the range's end.
