**Replaced.** This entry is about a mechanism that is gone. Its subject: finding lost writes by pulses and receipts.

# After a restore of store and catalog, a former owner took a second value

**Found by** the independent check of the core.

**How it showed.** A host moved to a second agent, which acknowledged 1. Store and catalog went back to before the move while that agent was stopped. The first agent then acknowledged 2 for the same sample, and that stayed.

**Cause.** A source's only writer passes the [gate for writes](bug-rival-of-an-early-sample.md). The restored catalog had lost the second agent's claim, and called the first the only one.

**Fix.** A catalog that may lack claims vouches for no owner until its loss is settled. The same script then got 503 for the 2, and read 1.

**A failed attempt.** The independent check found all writes refused for 13 s after a mere move of the store's folder, and for 5 minutes after `--replace-store` with a dead agent. So only a catalog that was known to have gone back doubted owners.
The next check replaced an acknowledged value in 6 of 6 runs, before any node had shown that. The change was undone, since a refused write is sent again.

**Tests.** `TestARestoredCatalogVouchesForNoOwnerUntilAgentsHaveLooked` in `internal/role/controller`. `TestAnOwnerGoesOnAfterAMereCopyOrReplacementOfTheStore` in its `rules` is marked as expected to fail.

**Cost.** After such a restore, a replacement of the store, or a move of it while no leader runs, writes of every source get 503 until the loss is settled: seconds, or 5 minutes if an agent is dead.
An agent that was told so counts its sources as shared until it next asks. If the store restarts before then while no controller runs, its writes wait for one.

**What remains.** If the catalog lacks the second agent's claim, and no aggregator or engine runs to show that, the loss is settled without that agent. The former owner then takes the second value, 15 s after the start.
The last independent record found this, and it showed in three of three runs of the final code. Answers warn once the other nodes are back. No fix has been tried, and it has no test.
