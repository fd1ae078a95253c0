# A restore took older quotas, if 0.4.0 had set both (19.2)

**Found by** a model testing the operator's tools. Friday's backup was restored over Monday's store, and got Monday's quota.

**Cause.** A restore keeps the limits that were set last. Release 0.4.0 recorded no time, and a tie went to the replaced store.

**Fix.** A tie goes to the replaced store only if its log has all the backup's records.

**Test.** `TestARestoreOrdersLimitsWithNoTimeByTheLogsHistory`.

**A second restore** undid that, as another such model found: the store from Monday's backup lacks Tuesday's records, though it has Friday's limits.
A restore now notes when the replaced log last had the limits that it keeps, and those beat any backup that ended sooner. That costs a key in the checkpoint.
The test is `TestLimitsWithNoTimeOutlastSeveralRestores`.
A first version dated them by any log's end, so a store that had itself been restored beat a later backup. Such a store's limits now get no date, and a second restore can still undo those.

**The rest (22.8).** A log now dates such limits when it is first opened, so they beat every backup from before that. The date goes in the key for "last in force".
The key for "set" was not used, since any time there beats a backup with none, even a later one. For the same reason a log that 0.4.1 or a later release has restored is not dated: its limits may be just its backup's.
If 0.4.0 restored a log and nobody set limits since, the ones that the cluster ran on at the upgrade stay. `TestARestoreKeepsAQuotaThatTheFourthReleaseSetAfterARestoreOfItsOwn` runs the real 0.4.0, and failed before.
