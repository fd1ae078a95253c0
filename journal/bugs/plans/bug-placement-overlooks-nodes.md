# Late aggregators got no shard, copies shared a machine, and a lowered budget left no room

**Found by** the field trials, and the independent check of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| Aggregators that started after their region's agents had no work, for good | A region gets shards for the aggregators that have registered, and a source never changes shard | `terrace start` and `terrace up` tell the controllers how many to expect. |
| Both copies of a summary lay on one machine of containers | Machines were told apart by the host in a node's address | An engine also reports a checksum of its kernel's boot id, which containers share. |
| After an engine's `--memory` was lowered, the next plan found "0 B free" and sent every query to raw | The planner counted the old reservations, though the engine holds no more than its share | A running plan never counts for more than its share, on any tier. |

Moving sources when aggregators arrive was rejected. An engine could get one shard after a move and the other before it: a gap or a double count, with error 0.

**Tests.** `TestAggregatorsThatStartAfterTheAgentsGetShards` in `internal/role/controller`. `TestCopiesLieInContainersOfDifferentMachines` and `TestAPlanThatPassesALoweredBudgetIsReplaceable` in `internal/planning/planner`.

**Cost.** One more field of a node in the catalog, and one flag of the controller.
