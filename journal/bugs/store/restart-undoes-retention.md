# A restart undid a longer retention (1.1)

**Found by** a model testing the store, and one testing the operator's tools. After `store retention 90d`, a restart applied the `--retention 7d` that `terrace up` had remembered, and deleted 17,400 of 28,800 samples.

**Cause.** The setting had two homes, and in a folder the flag won at each start.

| Option | Outcome |
|---|---|
| The flag counts only at the first start | Whoever raises the flag, as the manual allowed, would lose history at the old length. |
| The flag counts when it changes | A unit file that is rolled back deletes history. A folder of 0.4.0 has no last value. |
| The flag can only lengthen | Each restart undoes the cure for a full disk. |
| Each new value can lengthen, once | Kept. The last value is a state file of the node's. Losing it can only lengthen, so the log's format stays. |

A log with no retention, as an upgrade by 0.4.0 could leave, gets one that is at least as long as its blocks.

**Test.** `TestOnlyAnAdminShortensAFoldersRetention` plays random flags, commands and kills. It fails when the flag is applied as before.
`TestRetentionDeletesOnlyWhatIsPastIt` shortened by the flag, and now does so by the command, with the same checks.
restart-undoes-raised-retention.py and restart-undoes-retention-and-deletes-history.py pass, with their controls.

**Cost.** A lower flag no longer shortens a folder's retention. The node logs that, with the command.
