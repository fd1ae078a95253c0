**Replaced.** This entry is about a mechanism that is gone. Its subject: finding lost writes by pulses and receipts.

# Five more ways in which an agent vouched for what it lacked

**Found by** the independent checks of the operator's tools and of the core. In each, acknowledged samples were missing after a restore, with no warning.

| Trigger | Cause | Fix | Test, in `internal/role/agent` |
|---|---|---|---|
| Its disk was emptied after it had released a host. | The controller listed only the claims that it held. | It lists released ones too. | `TestAReceiptIsShortIfTheAgentMayLackWhatItWrote` |
| Its disk was emptied, and the host was newer than the backup. | The hole passed for a new host's blank past. | A claim that is older than the disk is refilled, which waits for the repair. | `TestAnEmptiedAgentTakesNoHoleForANewHostsBlankPast` |
| It was upgraded from the first release while a loss was open. | It took its arrivals from markers with a hole. | If there is a loss, all count as unknown. | `TestAnAgentThatIsUpgradedDuringALossSendsLateSamplesAgain` |
| A late sample had grown too old for the store, but a long plan kept it. | Age went by the agent's copy. | It goes by 51 hours. | `TestAReceiptIsShortIfTheAgentMayLackWhatItWrote` |
| It had aged out after a refill. | A refill does not say when a sample arrived. | The earlier disk's markers do. | The same |

The last two were leads, seen on a build with a stepped clock.

**What remains.** By reading: an agent whose disk is full drops its log after a failed sync, and does not record that. If it crashes before its next checkpoint, and the store is restored before it starts, only the leader's memory of its writes makes its receipt short.
