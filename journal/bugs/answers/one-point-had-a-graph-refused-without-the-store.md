# One point has a graph refused while the store is down (21.1, open)

**Found by** a model reviewing the guarantees, in [a refusal that the history checker excuses](../tests/checker-held-to-the-guarantees.md).

**How it shows.** In the simulation, 200 hosts send 100, and half of them send -99 in one scrape. Two minutes after the store dies, the planned graph of their median is refused.
Without that scrape it is drawn. The refusal names `max_lag`, and not the bound.

**Cause.** `answerOutdated` takes all steps from summaries, or none. A point whose bound misses the target needs raw samples.

**Fix.** None was tried. Leaving the point out would break the promise that a graph has all its earlier steps, and drawing it would miss the target. So a fix must change one of those promises for outdated graphs.

**Test.** `TestAGraphGoesOnWithoutTheStoreThoughOnePointNeedsRaw` failed in 20 of 20 runs, and its control in none.
