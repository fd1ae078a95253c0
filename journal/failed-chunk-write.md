# The store exited when a chunk write failed

**Found by** the fault tests.

**How it showed.** At a quota, or on a failing disk, the embedded store answered 503 and exited. Nothing was lost, but it served no reads until the disk worked.

**Cause.** A late sample that fills a chunk has the TSDB write it in the middle of a commit. It panics on an error, with that series locked, and has no hook for it.

**Fix.** The store recovers, and releases the lock, which it finds through private fields. Of the write's series it is the one whose lock nobody lets go.
The series is as it was before the sample, and the write stays hidden. From there it is like a failed log write: reads go on, and the database is opened again once there is room.
The chunk files are closed first, or closing the database would panic too.

| Other option | Why not |
|---|---|
| Recover, and refuse the reads that match that write's series | That is nearly every query across hosts. |
| Leave that database behind, and open another | It keeps a whole head in memory, and opening needs the disk that has just failed. |
| The TSDB's queue for chunk writes | The same panic, in a goroutine where nothing can answer the write first. |

**What remains.** A compaction first proves that there is room. If the disk fails after that, the process still exits: that panic can leave a chunk listed twice in its series, so reads could be wrong.
And a start needs a disk that it can write to.

**Tests.** `TestReadsGoOnAfterAFailedChunkWrite`, which failed before. `TestFailedChunkWrite` no longer expects the exit.
