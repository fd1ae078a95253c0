**Replaced.** This entry is about a mechanism that is gone. Its subject: finding lost writes by pulses and receipts.

# A store's former copy passed for the live one

**Found by** the independent check of the operator's tools.

**How it showed.** The embedded store was moved to another address, and its old machine started again later. An agent and an engine still had the old `--raw-url`.
The agent acknowledged 19 writes that the cluster's store never got, and the engine answered 1 for 21. Nothing warned.

**Cause.** A copy has the stamp. A node took the leader's word that the store had been checked, and never asked whether that was the store which it used itself.

**Fix.** Each answer of the embedded store names its run. A node asks the leader for a check that began after that run first answered. If the leader saw another run, and this one lacks its pulse,
there are two stores, and every call fails. That is in the client's transport, so it covers all roles, writes and reads. It is repeated every 10 s in the background.

**Tests.** `TestACopyOfTheStoreTakesNoWritesAndGivesNoAnswers` in `test/cluster`, and `TestAStoreIsRefusedOnlyWhileTheLeaderUsesAnother` in `internal/storage/rawclient`.

**Cost.** The first calls after a start of the store or of the node wait for one check by the leader, and for up to 2 s if no controller answers. A node that uses the store makes one call to the controller every 10 s.

**What remains.** While no controller answers, an agent takes a copy for the store, and for up to 10 s after. Refusing would stop all writes whenever the store restarts in an outage of the controllers.
`TestACopyOfTheStoreTakesNoWritesWithoutAController` shows it, and is expected to fail.
The same holds for 10 s if the controllers move to a copy while the original runs on. A copy of a whole Cortex ring is not told from it.
