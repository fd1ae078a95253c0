# A node that was away through a replaced store and a lost catalog is refused

**Found by** the work on losses of the raw store.

**How it showed.** An agent was stopped. The store was replaced with `--replace-store`, and then the catalog was lost and abandoned. Once back, the agent took no write in 45 seconds, and said "it is not this cluster's raw store". If the catalog is not lost, it takes writes.

**Cause.** A node takes a new identity only if [the catalog lists its own as replaced](bug-restored-catalog.md). A new catalog learns earlier identities from the store's stamps, and the new store never had the first one. Only the lost catalog knew it.

**Open.** No fix was tried. Nor was a second `--replace-store`, with the agent's identity.

**Test.** `test/known/nodes/node-away-through-two-losses.py`, expected to fail.
