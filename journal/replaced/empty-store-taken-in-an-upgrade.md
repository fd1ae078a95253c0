**Replaced.** This entry is about a mechanism that is gone. Its subject: clusters of mixed releases.

# A catalog of the first release took an empty store as its own

**Found by** the independent check of the operator's tools.

**How it showed.** A cluster of 786a945 was stopped, and started on this release with the store's volume missing. It answered with no series and no warning.

**Cause.** Such a catalog has no stamp, and knows its store by its own markers. It looked for them only once it had been upgraded, some seconds after its start. By then it had written one to the empty store.

**Fix.** A replica looks for them before it serves, whatever the catalog's format.

The independent check of that gave the `--replace-store=unstamped` that it asks for, and the lost history then passed as whole. That flag now opens a loss from time 0, as any other replacement does.

The first format cannot record a loss, so answers were still empty for the 4 s until the catalog was upgraded: 21 of them, at five a second. The leader now tells readers to wait from its start until it has bound the store, as after a restore of the catalog.
The same run then had none. With the agent running, the answer was whole after 16 s.

**Tests.** `TestACatalogOfTheFirstReleaseRefusesAnEmptyStoreBeforeItIsUpgraded`, `TestReadsWaitUntilAStoreThatReplacesAnUnstampedOneIsBound` and `TestAStoreThatReplacesAnUnstampedOneLacksEverything` in `internal/role/controller`.

**Cost.** With that flag, raw reads are refused until every controller is upgraded. A replica of the first release that still runs marks any store, as it always did.
