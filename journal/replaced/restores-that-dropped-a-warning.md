**Replaced.** This entry is about a mechanism that is gone. Its subject: finding lost writes by pulses and receipts.

# Restores and replacements after which a hole had no warning

**Found by** the independent check of the operator's tools, at edd7e59. Each answer lacked 40 acknowledged samples, and was called exact.

| Trigger | Cause | Fix |
|---|---|---|
| Store and catalog are restored, and an agent that joined since is emptied. | Only the catalog's claims tell an empty disk what it has lost, so it signed whole. | The catalog notes when a member without claims enrols on an empty disk. If an aggregator recalls it from a history that ended before then, the loss is a lasting one. |
| The same with `--replace-store` on a new catalog. | A catalog was taken for new only while it had no source, and a store for replaced only once a ring had been saved. | Taking over a lost cluster is recorded, and opens that loss by itself. |
| After a lasting loss, store and catalog are restored from before it. | Only those two knew of it. The agent took its refill for whole. | Aggregators pass on the lasting losses of a history that they drop. An agent remembers the last loss that it signed short for, in case the aggregators are restored too. |
| `--replace-store`, after direct writes that no plan had taken in. | The new store's loss went by claims, and those writes had none. | It also goes by the time of the last direct write. |
| Store and catalog are restored twice, while an agent that joined since is away. | Aggregators deleted its name once the first catalog had heard it. | They keep it for the store's retention. |
| An agent is away when the catalog is abandoned, and the store is replaced later. | Recalled members were debtors only of the setback's own loss. | They are debtors of any loss that reaches back to their claims, until they claim again or 54 hours have passed. |
| History was loaded directly on 3e0808c, and a backup from before that is restored after the upgrade. | Claims of `@direct` dated such writes only if the store restarted in the upgrade's first look. | That look always dates them. |

The same check found a false warning. After store and catalog were lost under load, each agent's batch reached the new store before the stamp was checked, and the sweep took those for direct writes, which made the loss a lasting one.
The embedded store's losses now go by its own count alone. On Cortex, a claim that is newer than the store's replacement does not count.

**Tests.** `TestAnEmptiedAgentThatARestoredCatalogLacksIsWarnedOf` and `TestARestoredCatalogWaitsForAnAgentThatItLacks` in `test/cluster`, `TestAnAgentThatHasSignedShortDoesSoForAnEarlierBackup` in `internal/role/agent`, and `setback_test.go` in `internal/role/controller/rules`.
The check's scripts now pass.

**Cost.** New fields in the catalog, in an agent's `state` and in two calls. After the second restore an answer can have two warnings for one hole.

**What remains.** If the agent is emptied and the aggregators are restored with the catalog, no node knows of those writes.
