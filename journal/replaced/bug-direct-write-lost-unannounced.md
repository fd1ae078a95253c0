**Replaced.** This entry is about a mechanism that is gone. Its subject: markers, claims and direct writes.

# A restore took direct writes that the catalog had never heard of

**Found by** the independent check of the fixes for lost writes, and by reading.

**How it showed.** History was loaded while no controller ran, and the store restarted. After a later restore raw had none of it, summaries had all, and nothing warned.
A direct write in the last second before a restore went the same way.

**Cause.** The store counted direct writes in memory, and the leader read that count afterwards.

**Fix.** The order is turned round. The store holds a direct write until the leader has seen the count and saved that, and then takes them for 30 s.
A restore that reaches within 65 s of that record is a lasting loss, also if the backup has every pulse. A store that no leader has ever watched takes them at once.

Saving the count on the store's disk would have mended only the restart: a restore takes that file back too.

A catalog that was restored with the store forgot that record too. So the catalog that nodes get now has the time of the last direct write, to 30 s, and each change of that moves its position.
An aggregator that drops a lost history [passes it on](bug-catalog-forgot-its-debtors.md). On Cortex it passes on the claims of `@direct`, which has no test.

**Tests.** `TestADirectWriteThatIsLostWithTheCatalogIsWarnedOf` in `test/cluster`, `TestADirectWriteWaitsUntilTheCatalogKnowsOfIt` in `internal/role/raw`, and `TestADirectWriteThatTheStoreWasAllowedIsWarnedOfAfterARestore` in `internal/role/controller`.
The script that showed it now gets 503 for its load.

**Cost.** The first direct write waits about a second. They get 503 while no controller runs. Copying the folder of a store that was killed within a minute of one causes a lasting warning.
The first fix did that after a clean stop too, which the independent check of it found. The store now records which run has stopped cleanly (`TestAFolderThatIsMovedAfterACleanStopHasLostNoDirectWrite`).

**What remains.** Cortex cannot hold a write, so one that the sweep has yet to find is still lost unannounced (`TestADirectWriteThatCortexLosesIsWarnedOf`). Its counts of pushes by route die with the process, so they could not show the last ones. So is one that a restored catalog has forgotten, if the aggregators were restored too.
