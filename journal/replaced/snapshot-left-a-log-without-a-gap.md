# After a snapshot, a log that nobody called had no gap (21.4, fixed for folders)

**Replaced.** A bucket's logs, and the catalog's, [now share their losses too](../decisions/only-a-word-ends-a-doubt.md#logs-share-their-losses).

**Found by** a model checking a record of requests. A machine went back to a snapshot while one of two agents was down. That agent's host read 50 of 100 samples with no warning, and `clear-gap` did not wait for it.

**Cause.** A log learnt that it had gone back only from a node with one of its own lost positions, even if another log knew already.

**Fix.** A gap for a lost position says when that record was written. Within 2 s, each other log of the folder writes a gap too, unless its owner has run since before that time, or it has found a loss since.
So a gap is not passed back, a cleared one does not return, and an agent that shows the same loss late affects only its own log.
Having the one gap wait for all logs' agents was not built, since a query of one host reads only that host's log.

**Test.** `TestEveryLogOfAFolderThatWentBackWaitsForItsAgents`.

**Cost.** An optional key in a gap. A log whose agent calls after those 2 s gets a second gap. One lost segment gives each log of a folder a gap.

**Left.** A bucket's logs share no losses, as the marked `TestEveryLogOfABucketThatWentBackWaitsForItsAgents` shows. A first version did that too, and passed with two nodes.
But another node looks only every 30 s, and only while agents call it, so its gaps could come after a `clear-gap --all` had begun. It needs a call of its own, which was not built.
A loss that only the catalog's log has seen is not shared either.
