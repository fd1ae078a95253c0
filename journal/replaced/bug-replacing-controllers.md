**Replaced.** This entry is about a mechanism that is gone. Its subject: the catalog in etcd.

# Controllers could not be replaced as the manual said

**Found by** the independent check of the operator's tools, and the history checker.

**How it showed.**

- A replica that was replaced under another name stayed a voter, so the loss of one more stopped the controller. Status named it for good.
- The only disk came back at a new address, and the three never formed a cluster.
- A replica at a new address did not join once the log had been compacted.
- `terrace up` advised `--abandon-catalog`, and did not take it. `terrace node remove controller-0` said that it was removed.

**Cause.** Members changed only when a replica joined, only under its own id, and at the URL in the callee's `--cluster`. A follower dials its leader, so a wrong URL goes unnoticed until the leader has a snapshot to send, or a joiner is given it.

**Fix.** A joiner names its URL, and a move is refused while the member still runs at its former one. A working replica records its own new URL, and removes a member that has stopped and that no running replica lists.
It asks the others because its own `--cluster` may be the old one. The leader drops such a replica from the catalog. `terrace up` has the flag, and `node remove` refuses a controller and says what to do.

The independent check of this fix came down from three replicas to one, and the last had no majority that could remove the others. A replica that is alone in `--cluster`, and finds for 5 s that no other member runs, now carries on as a cluster of one (`TestThreeReplicasComeDownToOne`).

**Not done.** Three disks that all come back at new addresses cannot reach each other to record that. The manual says to keep one and empty the others.

**Tests.** `TestAReplicaIsReplacedUnderAnotherName`, `TestTheOnlyDiskComesBackAtAnotherAddress` and `TestAReplicaMovesWhileTheOthersKeepRunning`. The three scripts hold.

**Cost.** A new call between replicas, which is made only to a release that has it.
