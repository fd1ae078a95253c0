# An emptied store answered its own clients

**Found by** the independent check of the core.

**How it showed.** The embedded store restarted on a volume that was not mounted. Nodes refused it, but its own API answered "no data" as exact, and it acknowledged a direct write, which was gone once the volume was back.

**Cause.** A store with no pulse took itself for one that no leader watches. The leader's call that gives it its standing was withheld from a store without the stamp, as every call is.

**Fix.** That call reaches any store, and a replica that refuses a store at its own start makes it too. A store that is told of a run other than its own refuses its clients until a leader has checked it.
One with no pulse holds them for its first 3 s, or a sender's backlog would arrive before the call.

**Tests.** `TestAnEmptiedStoreRefusesItsOwnClients` in `test/cluster`, and `TestTheStoresOwnAPIWaitsForTheLeader` in `internal/role/raw`.

**Cost.** A store that runs with no controller of this release answers its own clients up to 3 s later after a start.
One that a controller of another cluster calls by mistake refuses its clients until it is restarted, and says so. Letting that lapse would open an emptied store again once its controllers stop.

**What remains.** If no controller calls within 3 s, the store passes for a new one until one does. It has nothing else to go by, and a new store must take history before its cluster exists.
`TestAnEmptiedStoreRefusesItsOwnClientsWithoutAController` shows it, and is expected to fail.
