# Rules ran over a store that took no writes (17.4)

**Found by** a model checking a record of requests under faults.

**How it showed.** On a full or read-only disk, real alerts were resolved, false ones paged, and zeros were recorded. `TerraceRawStoreDown` never fired.

**Cause.** The ruler's probe only read the heads of the logs.

**Fix.** A head says how long its log has had records queued and stored none. The store counts as silent since then, and no later time is evaluated meanwhile.
The new test often failed by an older race: the first engine to see the store return resolved `TerraceRawStoreDown` as another repeated it. It now keeps firing for 5 s.

**Tried or set aside.** A write with each probe would cost an object in the bucket for each log and second. It was not built.

At first one stalled log was enough. A model testing that failed the writes of 1 log in 16: no host paged, where 17 of 20 had before. Now a stall counts only from when any log last advanced.

**Test.** `TestAStoreThatTakesNoWritesIsDown`, `TestAStoreIsStalledOnlyWhileNoLogAdvances`.

**Cost.** An optional field in a head. No rule runs while no log takes writes, so a user's own alert for that disk cannot begin then. `TerraceRawStoreDown` names the cause.

**Left.** While only some logs stall, rules go on without their hosts, as [without a lost region](../../replaced/a-lost-region-was-recorded-as-low-sums.md).
When every PUT took 7 s for 2 minutes, 7 of 20 hosts paged and two points were lost. Before this fix 8 paged and none was lost. That was [20.14](../../replaced/a-slow-bucket-stopped-rules.md).
