**Replaced.** This entry is about a mechanism that is gone. Its subject: the catalog in etcd.

# A leader that alone could not reach the store kept leading

**Found by** the independent check of the core.

**How it showed.** History that was loaded straight into the store was still missing from summaries after 330 s: `sum(m)` was 1 for 101, as exact. And after a restart of the store, raw reads were refused for as long as the cut lasted.

**Cause.** Only the leader looks for direct and lost writes, and nothing made it step down. Engines looked at the store's list of direct writes only while no controller answered.

**Fix.** A leader that has not found its store for 10 s asks the other replicas, and hands the leadership to one that does. All of them may be cut off, so engines also look at the list every 5 s, and go to raw once a write has waited 3 minutes.

**Tests.** `TestALeaderThatAloneCannotReachTheStoreHandsOver`, `TestSummariesStopWhileControllersAnswerButMarkNoDirectWrite`.

**Cost.** One small call from each engine to the embedded store every 5 s.
