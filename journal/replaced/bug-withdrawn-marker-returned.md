**Replaced.** This entry is about a mechanism that is gone. Its subject: markers, claims and direct writes.

# A withdrawn marker came back after a kill

**Found by** the independent check of the core.

**How it showed.** An agent started with its clock 2 hours ahead, took a write, and was killed before its next checkpoint. It then refused every write for those 2 hours, though its clock was right.
Emptied, it took writes that no round heard of: summaries gave 1 for 1,001.

**Cause.** The store refuses a marker from its future, and the agent withdraws it. That was only in memory. Recovery published every marker that the log had of a decided batch,
so the agent's position, and each reader's cursor, went into the future.

**Fix.** Positions rise, so a later record of a batch with a lower position shows that the earlier ones were withdrawn. Reading the log leaves them out. No format changes, and the log of an earlier release is read alike.
A second batch in doubt, whose marker the first had already withdrawn from the sequence, now withdraws it too.

**Test.** `TestAWithdrawnMarkerStaysWithdrawnAfterACrash`. The second batch has no test: it takes a failed append as well.

**Cost.** None. An agent whose note already has such a position stays as it is until that time comes.
