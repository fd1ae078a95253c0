# After a restore of store and catalog, a former owner took a second value

**Found by** the independent check of the core.

**How it showed.** A host moved to a second agent, which acknowledged 1. Store and catalog went back to before the move while that agent was stopped. The first agent then acknowledged 2 for the same sample, and that stayed.

**Cause.** A source's only writer passes the [gate for writes](bug-rival-of-an-early-sample.md). The restored catalog had lost the second agent's claim, and called the first the only one.

**Fix.** A catalog that may lack claims vouches for no owner until its loss is settled. The same script then got 503 for the 2, and read 1.

**Test.** `TestARestoredCatalogVouchesForNoOwnerUntilAgentsHaveLooked` in `internal/role/controller`.

**Cost.** After such a restore, or a copy of a stopped cluster, writes of every source can get 503 until the loss is settled: seconds, or 5 minutes if writes were lost and an agent is dead.
An agent that was told so counts its sources as shared until it next asks. If the store restarts before then while no controller runs, its writes wait for one.
