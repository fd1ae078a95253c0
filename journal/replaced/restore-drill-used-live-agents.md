**Replaced.** This entry is about a mechanism that is gone. Its subject: finding lost writes by pulses and receipts.

# A restore drill used the live cluster's agents

**Found by** the independent check of the operator's tools, at edd7e59.

**How it showed.** Snapshots of a running store and controller were started at other addresses. That copy's summary said 80 where its store had 40.
At its next claim the live agent dropped its state, and the live cluster refused raw reads for 12 s.

**Cause.** The copy's catalog lists the live agents, and looks to them like their own after a restart of a controller. They took its [mark](bug-restored-catalog.md), which their own controller then called a lost history.

**Fix.** A life's name has a part that changes only when a replica starts at a new address. A node that is called from a life at other addresses refuses the call until its own controllers have confirmed that life.

The first version believed the caller if no controller answered within a second, so that a cluster which had moved would work without them. A drill during an outage then took the node over.
The refusal costs only time: the controllers were running when they began that life, and an aggregator stands in for an agent that has missed it.

That part was first a digest of all the addresses. The first life is named before all replicas have registered, so a first restart in place passed for a move,
and an aggregator that had missed it refused engines until a controller was back. The independent check of the fix found that (`TestOnlyANewAddressMovesTheCatalog`).

Asking at every new life was rejected: each restart of one replica would bring 40,000 agents to the controllers within a round.

**Tests.** `TestACopyOfTheClusterDoesNotMoveItsNodesOn` and `TestACopyOfTheClusterMovesNoNodeOnWhoseControllersAreDown` in `internal/protocol/lineage`.

**Cost.** After a controller gets a new address, each node makes one more call. While a copy calls a node, that node makes one every 2 s.
A node that reaches no controller after such a move takes no calls from those that have.
