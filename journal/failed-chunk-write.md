# The store exits when a chunk write fails

Known from fault tests, and still open. At a quota, or on a failing disk, the embedded store answers 503 and exits. Nothing is lost, and its supervisor starts it again, but it serves no reads until the disk works.

The TSDB panics on that error while it holds a series' lock, and has no hook for it.

| Option | Why not |
|---|---|
| Recover, and go on serving reads | A read of that series would hang, and so would closing the database. |
| Leave that database behind, and open another | It keeps a whole head in memory, past the ceiling, and opening needs the disk that has just failed. |
| The TSDB's queue for chunk writes | The same panic, in a goroutine where nothing can answer the write first. |

These were judged by reading. A compaction now first proves that there is room, as a start does, so a quota more often shows in a log write, from which the store recovers.
`TestReadsGoOnAfterAFailedChunkWrite` shows the bug, and is marked as expected to fail.
