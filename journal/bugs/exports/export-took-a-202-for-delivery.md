# A backlog lost a pair's survivor at Cortex (35.2)

**Found by** a model that tested 0.5.0's export against real receivers.

**How it showed.** One replica of each of eight pairs died while the export was 20 minutes behind. Cortex got 352 of 640 scrapes, and the export logged nothing.

**Cause.** The dead replica's last samples won Cortex's election. Cortex answered 202 for the survivor's whole backlog, which was sent in less than the 30 s of a failover. Any 2xx counted as delivery.

**Fix.** A 202 for a replica, from a receiver that has also answered another 2xx, makes [a debt](../../decisions/an-export-keeps-its-debts.md). It ends when that replica is taken, or when the other has had a sample of the source taken in the next two minutes. The script now gets 640 of 640.

**Cost.** A follower's samples are read a second time. A hole of under two minutes in the leader is not filled, as in Cortex itself. A longer one within a backlog stays listed, if the leader is back before Cortex fails over.

**Test.** `TestABacklogWaitsForTheSurvivorsElection`.
