**Replaced.** This entry is about a mechanism that is gone. Its subject: cortex as the store.

# A write with metadata needed every ring

**Found by** the independent check of the clients, as scrapes that stalled while an unrelated ring was down. Any sender's request with metadata failed in the same way.

**Cause.** Metadata of Remote Write 1.0 has only a metric's name, so it was placed by that, in all rings. It also had 3 s where samples on Cortex have 20.

**Fix.** It goes to the ring of the agent's markers, with the same time limit. Reads of metadata already asked all rings.

**Test.** `TestMetadataNeedsOnlyTheRingOfItsWriter` in `internal/storage/rawclient`.
