**Replaced.** This entry is about a mechanism that is gone. Its subject: markers, claims and direct writes.

# History that was in doubt on a lost disk never reached summaries

**Found by** reading, and reproduced by the independent check of the tiers. The store took a batch of samples 1 and 2 hours old, and the agent lost its disk before the last marker. Raw had a sample that summaries lacked.

**Cause.** The next process marked only the ten minutes round the loss, since nothing said which times the batch had.

**Fix.** Before old samples that are not stored with their marker at once, an agent stores an *intent* with their times. A process that finds its disk behind marks its last intent too.
Marking all history would have needed no new series, but each lost disk would have had its shard rebuilt.

**Test.** `TestOldSamplesThatALostDiskHadInDoubtAreMarked` in `internal/role/agent`. The script that first showed it had to be taught to let intents through, or it held up the batch itself.

**Cost.** On Cortex, one more push for each batch with samples over 5 minutes old.
