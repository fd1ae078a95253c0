# An emptied store answered its own clients

**Found by** the independent check of the core.

**How it showed.** The embedded store restarted on a volume that was not mounted. Nodes refused it, but its own API answered "no data" as exact, and it acknowledged a direct write, which was gone once the volume was back.

**Cause.** A store with no pulse took itself for one that no leader watches. The leader's call that gives it its standing was withheld from a store without the stamp, as every call is.

**Fix.** That call reaches any store, and a replica that refuses a store at its own start makes it too. A store that is told of a run other than its own refuses its clients until a leader has checked it.
One with no pulse holds them for its first 3 s, or a sender's backlog would arrive before the call.

**Tests.** `TestAnEmptiedStoreRefusesItsOwnClients` in `test/cluster`, and `TestTheStoresOwnAPIWaitsForTheLeader` in `internal/role/raw`.

**Cost.** A store that runs with no controller of this release answers its own clients up to 3 s later after a start.
One that a controller of another cluster calls by mistake refuses its clients until it is restarted, and says so. Letting that lapse would open an emptied store again once its controllers stop.

**What remained.** If no controller called within 3 s, the store passed for a new one until some node did, which took up to 20 s.

## On the log store

An emptied folder and a new one are the same bytes, so waiting for a caller is a race at any length of wait. The burden is now the other way round: a store refuses readers until it has a sign of use.

| Option | Outcome |
|---|---|
| Wait a minute, in which even an idle agent calls | Not built. It fails if all nodes are down or cut off, and holds up every first start. |
| Make a store only on a command | Not built. One command would no longer start a cluster. |
| Refuse until there is a sample | Not built. A new cluster could not show that a refused write left nothing. |
| Refuse until there is a sample, or a record in the catalog | Chosen. A controller of the lost store never writes one. |

Reading the old check showed two more holes, now closed: one write by a new agent ended all doubt for good, and `/api/v1/metadata` was not checked.

A store that loses its disk and is then written by a sender or controller that never knew the old one is in use, by all that it can know. Until a node of the old store calls, that is limit A.
