**Replaced.** This entry is about a mechanism that is gone. Its subject: finding lost writes by pulses and receipts.

# A backup from before an abandoned catalog was refused as another cluster's

**Found by** the independent check of the operator's tools.

**How it showed.** The catalog was abandoned, and later the store was restored from the night before. Every write and raw read got 503, until `--replace-store` was given.

**Cause.** The new catalog stamps the store with an identity of its own, and only that stamp passed.

**Fix.** The binding lists the stamps that the store had when it was bound. A store with one of those is an earlier state of the same one, so it is stamped again, and agents send the rest.
The identities whose nodes the catalog has taken over would not do: they include that of a store which was replaced, and that must stay refused.
The address must be the same too. A cluster that began on a copy of another's store has that one's stamp in its list, and with a wrong `--raw-url` would take over the live original.

**Test.** `TestABackupFromUnderAnAbandonedCatalogIsRecognised`.

**What remains.** A catalog that 3e0808c bound has no such list. There, and at a new address, such a backup needs `--replace-store`.
