**Replaced.** This entry is about a mechanism that is gone. Its subject: the embedded store.

# Damage that the store found after a disk error was served unchecked

**Found by** the independent check of the core, by reading.

**How it shows.** After a disk error the embedded store opens its database again. If its log has been damaged meanwhile, it drops those records and goes on.
Its own API then served the hole until the leader's next look, and without a leader for good. On a cluster with its controllers paused, a sum of 100 read 99. That read now waits, and has 100 once they run.

**Cause.** The leader's check, and each reader's, hold for one run of the store. Opening the database again began no new one.

**Fix.** Such an opening ends the run before it serves, and the store executes itself again in the same process. All that guards a start then applies.

**Test.** `TestDamageThatAReopeningFindsEndsTheRun`.

**Cost.** The log is read once more.
