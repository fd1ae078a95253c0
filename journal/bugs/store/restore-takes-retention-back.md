# A restore took the retention and the quotas back (1.3)

**Found by** a model testing the operator's tools. With the backup's 3 days in place of 30, the store deleted days that the backup had.

**Cause.** Both settings lie in each log's checkpoint, which a restore puts back.

**Fix.** If the replaced store can be read, each log inherits its limits, and the longer of the two retentions. Taking its retention as it is would make it impossible to undo a mistaken `store retention` by a restore.
If it is gone, nothing knows the later settings. So no log deletes for age while a restore's gap is open, and `restore` says to repeat both commands before clearing it. `store retention` still deletes at once, for a full disk.

**What is left.** An operator who ignores that line loses the old days after `clear-gap`. A restore that is killed after it has removed the old store's descriptor counts as one whose store is gone.

**Tests.** `TestARestoreKeepsTheSettingsOfTheStoreThatItReplaces` and `TestABackupsRetentionDeletesNothingUntilTheGapIsCleared` each fail with their half taken out.
restore-takes-retention-back.py passes with its control: all samples, 30 days and the quota.

**Cost.** A store whose gap is never cleared keeps growing.
