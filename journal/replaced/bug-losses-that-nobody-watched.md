**Replaced.** This entry is about a mechanism that is gone. Its subject: finding lost writes by pulses and receipts.

# Some losses of the raw store were never noticed

**Found by** the independent checks of Cortex, of the operator's tools and of the record of requests.

| How it showed | Cause | Fix |
|---|---|---|
| A backup taken while no controller ran was served as whole: 10 for 20. | It has the last pulse. | After a start that no leader watched, agents are asked to look for their own markers, and reads wait. If one is gone, that is a loss. |
| Store and catalog were restored together, while an agent was away: 10 for 30. | That agent was the only one asked. | Readers that ran on are witnesses too. They send the last pulse that they were told of, and a catalog that is behind theirs counts as well. |
| A full disk under Cortex, and minutes later a clean rolling restart, lost 6,000 of 31,500 samples. | Cortex acknowledges writes behind half a record, and its next start cuts the log there. Pulses survived in full chunks. | The leader reads each replica's count of failed log writes once a minute. After a failure, a restart counts from then. |
| One replica's lost disk or power cut hid samples, if another had been frozen: 2,040 for 2,710. | Nothing filled a replica that the others had gone on without. | A replica that was silent for 5 s while the ring took writes, or not ready, is filled once it is back. Until then it covers for no other. One with no block gets four hours. |
| Behind a balancer, power cuts of one replica at a time lost all late samples: 0 for 50. | Pulses and markers are in order, so none went missing. | Such a ring gets a late pulse every 10 s. A 502 counts as silence. |
| `--replace-store` onto other rings filled only some: 100 for 120. Onto fewer, controllers panicked. | Only a ring with a saved pulse could lose one, and old losses kept their rings' numbers. | A replacement drops the old losses, and opens one from time 0 on every ring. |
| Two machines of five passed for the ring: 480 for 500. | Membership is only in gossip. | A ring with two silent addresses is not read. |
| At its limit on series, a clean restart of a ring ended raw reads for good. | The notice was a new series, and the 5 minutes ran from it. | Blank notices and receipts keep those series alive. A refusal starts the 5 minutes too. |

The first design opened an ordinary loss at each unwatched start. Every resume of a cluster would then have had agents send their latest history again, with reads refused meanwhile.
The embedded store has one log, so an agent whose newest marker is there has nothing to send.

**Tests.** `TestAStartThatNoLeaderWatchedIsTrustedOnlyOnTheAgentsWord` and `TestALatePulseThatIsGoneOpensALoss` in `internal/role/controller`, and `rings_test.go` in its `rules`.

**Cost.** After a resume, reads wait for the agents, and for 12 s if one is gone. A replica's restart is followed by two resends, and a freeze by one. Each agent has one more series in Cortex for each ring.

**Left.** See [a backup with the last pulse](bug-backup-with-the-last-pulse.md) and [a catalog that forgot its debtors](bug-catalog-forgot-its-debtors.md). For a write that reached only two replicas, see [replicas that lacked writes](replica-lacked-writes-unseen.md).
