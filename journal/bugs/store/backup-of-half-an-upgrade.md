# A backup of a half-done upgrade lacked the history (2.15)

**Found by** a model following earlier leads. The restore had 0 to 10 of 14,400 samples, and started.

**Cause.** A backup neither checked nor copied the marks under `upgrading/`.

**Fix.** It looks for them before it begins, and again before it writes `backup`. That costs two listings.

**Test.** `TestAfterAKillAtAnyWriteNoNodeServesUntilTheNextRunHasEnded` now tries a backup after each kill.
