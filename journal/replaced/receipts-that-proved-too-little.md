**Replaced.** This entry is about a mechanism that is gone. Its subject: finding lost writes by pulses and receipts.

# Four more ways in which a repair passed for complete

**Found by** the independent checks of the operator's tools and of the core, as leads. The first showed in three random sequences. The others are from reading, and show in their tests.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| A restore in mid-upgrade, after an agent of 3e0808c was emptied. | That release confirms every loss. | Its receipt counts as short. | `TestAReceiptOfAnEarlierReleaseProvesNothing` |
| Store and catalog are lost in a cluster over 50 hours old. | Only the catalog's claims showed that there was history which agents no longer keep, and a new catalog's are young. | Agents say since when they have written, and aggregators recall their oldest claim. | `TestANewCatalogWarnsOfTheHistoryThatAgentsNoLongerKeep`, `TestAnAgentSaysSinceWhenItHasWritten` |
| An agent signs short for one replica's loss, and another replica is then emptied. | Only silence left a replica counted as unfilled. | A short receipt does too. | `TestAReplicaThatAnAgentCouldNotFillIsRemembered` |
| A direct write has a second value for a sample that a restore has taken. | Only agents' writes waited for a repair. | The embedded store holds direct writes while a loss is open. | `TestADirectWriteWaitsUntilTheCatalogKnowsOfIt` |

**Cost.** A loss while any of its agents runs an earlier release is a lasting one, though all may be back. Direct writes get 503 during a repair.
