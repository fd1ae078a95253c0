# A time with an empty result was evaluated again (the rest of 11.13)

Replaced in 0.5.0 by [mends of recorded points](../decisions/drafts-of-recorded-points.md).

**Found by** the model that made the first fix.

**How it showed.** After a crash, a late sample gave a point for a time that had been recorded as empty.

**Cause.** An empty result left no trace in the store.

**Fix.** The rule stores a note in its place.

**Tried or set aside.** Skipping every time that fell due before a start would lose a daily point to a short restart. It was not built.

**Test.** `TestAnEngineWithNoDiskAddsNothingToAnEmptyResult`.

**Cost.** One series for each recording rule while its result is empty.
