**Replaced.** This entry is about a mechanism that is gone. Its subject: finding lost writes by pulses and receipts.

# A node that was away through a replaced store and a lost catalog was refused

**Found by** the work on losses of the raw store.

**How it showed.** An agent was stopped. The store was replaced with `--replace-store`, and then the catalog was lost and abandoned. Once back, the agent took no write in 45 seconds, and said "it is not this cluster's raw store". If the catalog is not lost, it takes writes.

**Cause.** A node takes a new identity only if [the catalog lists its own as replaced](bug-restored-catalog.md). A new catalog learns earlier identities from the store's stamps, and the new store never had the first one. Only the lost catalog knew it.

**Fix.** The controller lists the identities that it has taken over in the store, beside the stamp, and a new catalog takes those over too.
Stamping the new store with them was rejected: a node would take it for the store that it had.

**Test.** `TestANewCatalogTakesOverTheNodesOfAStoreThatTheLostOneReplaced` in `internal/role/controller`. On the real programs the agent now takes a write 2 s after its start.

**Cost.** One marker every 10 minutes for each replaced identity.
