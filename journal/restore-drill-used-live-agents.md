# A restore drill used the live cluster's agents

**Found by** the independent check of the operator's tools, at edd7e59.

**How it showed.** Snapshots of a running store and controller were started at other addresses. That copy's summary said 80 where its store had 40.
At its next claim the live agent dropped its state, and the live cluster refused raw reads for 12 s.

**Cause.** The copy's catalog lists the live agents, and looks to them like their own after a restart of a controller. They took its [mark](bug-restored-catalog.md), which their own controller then called a lost history.

**Fix.** A life's name ends in a digest of the controllers' and the store's addresses. A node that is called from a life at other addresses asks its own controllers first, and refuses the call if they do not know it.

Asking at every new life was rejected: each restart of one replica would bring 40,000 agents to the controllers within a round.

**Test.** `TestACopyOfTheClusterDoesNotMoveItsNodesOn` in `internal/protocol/lineage`.

**Cost.** After a controller or the store gets a new address, each node makes one more call. While a copy calls a node, that node makes one every 2 s.

**What remains.** A node whose controllers do not answer at the copy's first call follows the copy, since a cluster that has moved must work without them. `TestACopyOfTheClusterMovesNoNodeOnWhoseControllersAreDown` shows it.
