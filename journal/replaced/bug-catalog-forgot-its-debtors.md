**Replaced.** This entry is about a mechanism that is gone. Its subject: finding lost writes by pulses and receipts.

# A catalog that went back with its store did not wait for the agents that it lacked

**Found by** the history checker, and by the independent check of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| For 2 to 6 s after store and controllers were restored, summaries left out the newest hosts, with an error of 0. | Engines took any catalog to have every claim. | A controller records a *setback* before it tells a node to drop a lost history, and before its first reply if the store is a copy. Engines make no round until the loss is settled, which takes at least one look. |
| An agent that had joined since the backup was down: 21 for 41, with no warning. | Debtors came from the restored catalog. | Aggregators name the members of the rosters that they drop. |
| From reading: if that agent's aggregators were away too, nothing warned. | Their silence passed for nothing to name. | Answers warn until each aggregator of the catalog has reported, which it does only once it has named those members. |
| Both went back to before an upgrade from the first release: 2 hosts of 4 for 4 s, from raw. | That catalog has no pulse, and shares no life with its nodes. | A node that is ahead of it counts all the same, from its last change on. |
| After a restore and `--abandon-catalog`: 3 for 144,003. | A new catalog had no pulse to miss. | It goes on from the store's last one. A folder that was made after that is a copy. |
| Only a backup of the store was left, and all else started empty: 5 for 10, with no warning. | No node was left to name a debtor. | A catalog that begins on a copy takes the members that have markers in its last 15 minutes of writes, up to 50 hours back. One that is away or emptied causes a warning (`TestACatalogThatBeginsOnABackupOfTheStoreWarnsIfItsAgentsWereEmptied`). |
| `--abandon-catalog` ended a lasting warning. | Only the catalog had it. | The leader lists such losses in the store. |
| After `--abandon-catalog` without `--source-labels`, an agent deleted the only copy of 39 samples. | Other labels, or another name, emptied its disk. | It keeps its samples, and finds their sources under the new labels. |

**Tests.** `TestARestoredCatalogWaitsForAnAgentThatItLacks` and `TestWhatAnAgentLosesWithTheStoreIsWarnedOfForGood` in `test/cluster`; `restore_test.go` in `internal/role/controller`, and `setback_test.go` in its `rules`;
`TestAnAgentKeepsItsSamplesWhenTheSourceLabelsChange`.

**Cost.** Summaries and raw reads wait 12 s, or 75 s on Cortex, after such a restore, and whenever the embedded store and the controllers start together on a copy. With a dead agent that is 5 minutes.
With a dead aggregator answers warn until it is back or removed.

**What remains.** An agent that the catalog lacks is not warned of while it is away, if its aggregators have lost their disks or were restored too, or if the catalog lacks those as well. It tells the controller when it returns.
`TestACatalogThatGoesBackWithItsAggregatorsWarnsOfAnAgentThatItLacks` shows it. No node that is left has heard of that agent, so the only cure is a warning after every restore of the core. That was tried, and makes each such restore warn for good though all is back.
