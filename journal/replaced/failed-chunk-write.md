**Replaced.** This entry is about a mechanism that is gone. Its subject: the embedded store.

# The store exited when a chunk write failed, and a start on a full disk served no reads

**Found by** the fault tests.

**How it showed.** At a quota, or on a failing disk, the embedded store answered 503 and exited. Nothing was lost, but it served no reads until the disk worked.
Nor did it after a restart on a disk that another program had filled.

**Cause.** The TSDB writes the head's chunks in the middle of a commit of late samples, and of a compaction. It panics on an error, and has no hook for that.
A commit leaves its series locked, and a compaction can leave a chunk listed twice. And a start must write: it copies the ends of the logs, and makes the chunks again.

**Fix.** Chunks go through the TSDB's queue, whose writer the store wraps through private fields. On an error the writer reports a failed disk and stops, so the TSDB never hears of it.
That chunk and all later ones are read from the queue. From there it is like a failed log write: reads go on, and the database is opened again once there is room.

Once under 5 GiB are free, the store also holds a ballast file of three quarters of its reserve. A start deletes it if it must, and then serves reads and refuses writes.

The count of free bytes leaves out a user's quota, so the store also holds the ballast once its blocks take 1 GiB. While it cannot make one on a disk that has the space,
it refuses writes, or they would use up the room of the next start.

| Other option | Why not |
|---|---|
| Recover from the panic, and release the series' lock | It was the first fix, and covered only commits. In a compaction the lock is released before the recovery, so a read could see the chunk twice. |
| Recover, and refuse the reads that match that write's series | That is nearly every query across hosts. |
| Leave that database behind, and open another | It keeps a whole head in memory, and opening needs the disk that has just failed. |
| Open the TSDB without writing | It maps chunks to files as it reads its log, or else would pass its memory. Damage could not be recorded, nor a half write finished. |
| Ask the kernel for the quota | That covers neither NFS nor older kernels, and no test could set one. |
| A ballast on every disk | A copy or a test of the smallest store would take 192 MiB. |

**What remains.** A start still needs a disk that takes writes. It answers 503 and keeps trying if there is no ballast, as at a quota of under 1 GiB,
or if the other program takes the freed space too. `TestAStartOnADiskThatTakesNoWritesServesReads` shows that, and is expected to fail.
If the disk fails while the TSDB reads its log, that start exits, and loses nothing. The TSDB makes its queue and reads the log in one call, so the store cannot reach the queue first.

**Tests.** `TestReadsGoOnAfterAFailedChunkWrite`, `TestReadsGoOnAfterAChunkWriteFailsInACompaction`, `TestAStartAtAQuotaServesReads` and `TestAStartOnADiskThatAnotherProgramHasFilledServesReads`.
The write that meets the failure may now show whole, as one whose sync fails does. The first test demanded that it be absent. It got a 503, which promises neither, so the test now demands whole or absent, and the same at each read.

**Cost.** On a disk that is short, or at a quota, writes stop up to 256 MiB earlier. A large store takes 192 MiB more.
