# A catalog of the first release took an empty store as its own

**Found by** the independent check of the operator's tools.

**How it showed.** A cluster of 786a945 was stopped, and started on this release with the store's volume missing. It answered with no series and no warning.

**Cause.** Such a catalog has no stamp, and knows its store by its own markers. It looked for them only once it had been upgraded, some seconds after its start. By then it had written one to the empty store.

**Fix.** A replica looks for them before it serves, whatever the catalog's format.

**Test.** `TestACatalogOfTheFirstReleaseRefusesAnEmptyStoreBeforeItIsUpgraded` in `internal/role/controller`.

**Cost.** None. A replica of the first release that still runs marks any store, as it always did.
