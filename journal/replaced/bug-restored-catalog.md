**Replaced.** This entry is about a mechanism that is gone. Its subject: the catalog in etcd.

# A restored or empty catalog gave out its numbers again

**Found by** the independent checks of the operator's tools and of the tiers, in ten scripts.

**How it showed.** After the machine with the store and the controller was restored from a backup:

- `sum(errors)` gave the value of `sum(requests)`, since generation 2 was issued twice.
- A host that had enrolled since was counted twice, in a lost shard and in a new one. Or it was left out, since its agent wrote on under a lost claim.

A core that started on an unmounted volume became a new cluster, and all nodes followed it: 30 of 40 writes were acknowledged into the wrong store. After `--abandon-catalog`, an epoch was used twice, so an agent did not refill.

**Cause.** The only check that a catalog is old compared it with the raw store, and the two went back together. Nodes keyed plans, rosters, cursors and holdings by number, and took whatever identity a controller gave.

**Fix.** `protocol/lineage`. Each replica that loads a catalog commits a life with a random name, and the position at which the last ended. Every call and reply carries the last 8 lives.
A controller refuses a node that has seen more of some life than it has. That node deletes what it derived, and starts again in the same process. An agent loses only its claims and plans.

- A node takes a new identity only if the catalog lists its own as replaced. A catalog that binds itself lists every identity that the store is stamped with, which is how an abandon from empty disks keeps its nodes. On a new store, `--replace-store` does it, once a node with that identity calls.
- An agent does not call the controller to write. So after each new connection to the store it looks for the catalog's marker of its last claim. While the store has that, no controller would serve an older catalog.
- Epochs after the first are positions, so none repeats.

**Two holes in the first fix,** both found by the independent check of it. An agent that had been upgraded, and had claimed nothing since, had no marker to look for. It now takes that of its greeting.
And after an abandon the store has lost nothing, so an agent that the catalog lacked was never told: nobody calls it, and it calls nobody. The leader now leaves a marker in every ring, which agents look for every 2 minutes.
That is well within the 10 minutes for which summaries serve nothing. Polling the controller would have missed an agent that is cut off from it. `TestAnAgentLearnsOfAnAbandonInWhicheverRingItWrites` shows it.

**Not chosen.**

- Comparing positions with witnesses: they follow the clock, so a restored catalog's first commit overtakes them all.
- A digest of each plan: it leaves rosters, epochs and cursors.
- Refusing every peer in another life until both have asked the controller. A controller that restarted and died again would have split the cluster in two, and queries are promised to outlast it. With the lives in the header, peers compare them alone.
- Beginning a life only when no other replica serves: the one that serves may be a cut-off survivor beside two restored disks.
- Resetting an agent's holdings. They say what it can send again, and it is about to.
- The agent's own newest marker as its witness. Every power cut of a ring takes that, and the whole fleet would need the controller.
- Saving the mark at each change: an fsync on every agent in every round. It is saved before whatever depends on it, and plans are only in memory.

**Tests.** `TestNodesDropWhatARestoredCatalogHasLost`, which also checks that a restart drops nothing, and `TestNodesFollowAnEmptyCoreOnlyWhenTold`, in `test/cluster`. Those of `protocol/lineage`, and `TestARestoredCatalogGivesNoEpochAgain`. The six scripts of restores and of the empty core failed on the old binary, and hold.

**Cost.** Format 3 of the catalog, and a new state file. A restore that loses a change, or `--replace-store`, rebuilds all summaries and restarts every node that had seen it. An agent makes one more small read for each new connection to the store, and one every 2 minutes.
If the store loses the marker of an agent's claim while no controller runs, that agent answers 503 until one does. A controller that goes back without a restart, as from a snapshot of memory, is found out only while its position is still behind.
