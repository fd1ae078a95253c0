# Waiting scrapes were dropped after their target had moved (21.6)

**Found by** a model testing the clients. An agent stopped with scrapes waiting on its disk, and a second agent scraped its target meanwhile. When the first returned, it dropped some of them.

**Cause.** To notice a clock that was set back, the agent drops samples that are older than the newest in its copy. But the copy also has what it fetched of the second agent's.

**Fix.** An earlier process's scrapes are not compared with the copy if another agent has written their source.

| Other way, not built | Why not |
|---|---|
| Fetch nothing until the waiting scrapes are checked | An earlier process may have fetched already. |
| Save the time of the newest scrape that was sent | It costs a sync for each write, or leaves a window. |

**Cost.** On such a source, scrapes can land between older ones if the clock was set back across one restart, and they then waited across another.

**Left, and since fixed (22.2).** Samples of the same series that were written straight to the store still counted as the agent's own.

**Test.** `TestAnotherAgentsSamplesDoNotPutWaitingScrapesBehind`, which failed before.
