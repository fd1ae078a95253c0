**Replaced.** This entry is about a mechanism that is gone. Its subject: markers, claims and direct writes.

# After a restore, one engine never completed another round

**Found by** the independent check of the tiers.

**How it showed.** The store and one of two engines were restored, and a host had been retired since the backup. That engine failed every round with "its changes end at position ..., short of ...", so no plan became active.

**Cause.** The other engine's cursor took the aggregator to a marker that the store had lost. The restored engine asked for the changes up to there, and nobody could ever list them.

**Fix.** If a member's markers end short of a position that a reader has seen, the stand-in reports everything as changed. An agent's own short answer is still refused, since its markers can do better.

**Test.** `TestMarkersThatEndShortOfACursorChangeEverything`.

**Cost.** That engine builds the shard's panes again, once.
