# Summaries counted samples that retention had deleted

**Found by** the independent check of the operator's tools. The case of Cortex was known from reading, and has not been run on a ring that deletes.

**How it showed.** The store was restarted with `--retention 3d` and then with 35d. A query 200 hours back gave 144 from summaries, and nothing from the store.

**Cause.** The controller polled only the present retention, and missed one that lasted for a moment. When it did see a raise, it forgot the past only if the cluster was older than the former retention, and imported history is older than the cluster. For Cortex it believed `--raw-retention`.

**Fix.** The embedded store keeps its last retention and the oldest time that it has ever held, and on a raise records how far it may have deleted. The leader forgets up to there.
Always forgetting on a raise would have kept a young cluster's long windows off summaries for weeks, though nothing was deleted.

Another store has been stamped every 10 minutes. Each minute the leader looks for the oldest stamp that it knows, and if that has gone, forgets up to the next.

At its first look the leader knows no stamp, and estimates the first from the cluster's age. The independent check of this fix saw that the age grows in steps, so that an old cluster could forget all before its first stamp. The estimate now has an hour's slack (`TestAFirstLookAtStampsThatAreAllThereForgetsNothing`).

Stamps show a deletion a minute late, and say nothing of history that is older than the cluster. But Cortex reports its retention at `/config`, and a tenant's own at `/runtime_config`.
The leader now reads both from each machine once a minute, and goes by the shortest, or by `--raw-retention` if that is shorter still. So it knows before the deletion
(`TestAStoresRetentionIsTheShortestThatAMachineReports`, and on real Cortex `TestCortexReportsItsRetentionAndTheWritesThatAReplicaMissed`).

A reading suggested a gap: a raise also lets in older samples than the first start allowed for, so their deletion might go unreported. It cannot.
Only a retention under 106 hours limits what is taken, and a raise from one always records a deletion up to that limit. A real store ran with 56, 360, 60 and 360 hours, deleted 2,337 of 6,001 samples, and reported a time after them all.

**What is left.** A store that reports no retention, as behind a proxy that hides those paths, has only the stamps and the flag.

**Tests.** `TestTheStoreRemembersWhatAShorterRetentionDeleted` and `TestTheLossOfTheOldestStampShowsWhatTheStoreHasDeleted`. The script holds in both of its cases.

**Cost.** A new file and route on the store, and one small read of each ring a minute.
