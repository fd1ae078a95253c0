# Retention and quotas were still lost in five ways (10.1 to 10.5)

**Found by** a model testing the operator's tools, in its first 20 minutes with dc406dad, the fix of 1.1 to 1.3. That fix caused the first three.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| 10.1 | An upgrade to a bucket kept 41 days, though the first raw node had `--retention 90d`. | The upgrade's guess passed for an admin's setting. | The log notes that its retention was carried, and takes the first node's flag if that is longer. | `TestAnUpgradesRetentionStillAwaitsTheFirstNodesFlag` |
| 10.2 | A flag that was raised after a backup did not count after its restore: 940 of 1,440 samples. | The note that a flag had counted was in a file outside the store, and outlived the log that it spoke of. | The note is in the log. The file is gone. | `TestAFlagThatWasRaisedAfterABackupCountsAfterItsRestore` |
| 10.3 | Friday's backup, restored over Monday's, got Monday's quotas. | The replaced store always won. | Limits carry the time at which they were set, and the later win. | `TestARestoreKeepsTheLimitsThatWereSetLast` |
| 10.4 | A restore that was killed and repeated took the backup's settings. | The first try had withdrawn the object that names the replaced store. | It then reads each store's own copy of that object. The new test also showed that a log with no checkpoint inherited nothing. | `TestARestoreThatIsKilledAtAnyWriteAndRepeatedKeepsTheSettings` |
| 10.5 | A disk's snapshot brought an old retention back, which deleted while the gap was open. | Only a restore's gap held deletion back. | A lost epoch's gap does too. Before any node shows that gap, limit A applies. | `TestAnOldDisksRetentionDeletesNothingUntilTheGapIsCleared` |

The lesson is the issue's own: each setting has one home. 10.2 came from giving a part of one a second.

## What cannot be told apart (10.8)

A folder of 0.4.0 has a retention of 10 days, and this release first starts on it with `--retention 90d`.
Either an admin shortened the retention under an old flag, or the operator raised the flag for this start. 0.4.0 recorded neither.
The flag counts, as it would at any restart of 0.4.0, because the other choice deletes samples. The changelog has the step.
That holds for the store alone. [`terrace up` knows more.](upgrade-undid-a-shorter-retention.md)
