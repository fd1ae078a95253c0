# After a restore of store and catalog, a former owner took a second value

**Found by** the independent check of the core.

**How it showed.** A host moved to a second agent, which acknowledged 1. Store and catalog went back to before the move while that agent was stopped. The first agent then acknowledged 2 for the same sample, and that stayed.

**Cause.** A source's only writer passes the [gate for writes](bug-rival-of-an-early-sample.md). The restored catalog had lost the second agent's claim, and called the first the only one.

**Fix.** A catalog that is known to have gone back with the store vouches for no owner until its loss is settled. The same script then got 503 for the 2, and read 1.

At first any sign of a setback counted. The independent check of that found all writes refused for 13 s after a mere move of the store's folder, and for 5 minutes after `--replace-store` with a dead agent. Neither counts now.

**Tests.** `TestARestoredCatalogVouchesForNoOwnerUntilAgentsHaveLooked` in `internal/role/controller`, and `TestOwnersAreDoubtedOnlyAfterASetbackThatTookWrites` in its `rules`.

**Cost.** After such a restore, writes of every source get 503 until the loss is settled: seconds, or 5 minutes if an agent is dead.
An agent that was told so counts its sources as shared until it next asks. If the store restarts before then while no controller runs, its writes wait for one.

**What remains.** By reading, a second value can still pass until some node has shown that the catalog went back, or if the store is replaced as the catalog is restored.
