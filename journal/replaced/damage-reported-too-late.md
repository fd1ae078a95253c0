**Replaced.** This entry is about a mechanism that is gone. Its subject: the embedded store.

# Damage in the store's log was served as whole, or dated too late

**Found by** the independent check of the core, at edd7e59.

| How it showed | Cause | Fix |
|---|---|---|
| After one flipped bit and a start, the store's own API gave 1 for 101 until the leader's next look. With no controller it went on so, as did an engine that had just started. | The pulse that [dates the damage](damaged-log.md) had no verdict, so the store passed for one that no leader watches. | If the newest pulse has a verdict, that one says that a loss is open. It is written even if the damage cannot be dated, as far back as the store takes. |
| Whole pages of zeros: 1,129 of 3,600 samples after the repair, with no warning. | They were noticed only after the segment had been read, so the loss was dated by its last pulse. | They are looked for first. |

**Tests.** `TestReadersWaitForTheLeaderAfterDamage` and `TestNoFlippedBitPassesForACrash` in `internal/role/raw`.

**Cost.** After damage, the store serves no reads until a controller runs.
