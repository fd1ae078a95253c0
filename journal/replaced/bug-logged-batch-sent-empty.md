**Replaced.** This entry is about a mechanism that is gone. Its subject: markers, claims and direct writes.

# A batch that was in doubt at a crash was sent empty

**Found by** the independent check of the operator's tools.

**How it showed.** After a crash an agent logged "giving up a write". A large write stayed half stored. With a restore as well, 10 of 40 acknowledged samples were gone, with no warning.

**Cause.** The embedded store is sent a batch's logged bytes, and a batch that was read from the log had none. The agent's own tests use a store in memory, which takes the series.

**Fix.** It gets its body. One that is given up all the same counts as lacking, so a receipt is short.

**Test.** `TestABatchInDoubtIsFinishedByTheNextProcess` in `test/cluster`.
