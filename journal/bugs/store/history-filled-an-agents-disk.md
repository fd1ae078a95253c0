# Fetched history filled an agent's disk (10.10)

**Found by** a model testing the operator's tools. An agent with less free disk than its `--disk` gave 503 to all writes, even after the query was removed.

**Cause.** A fetch took any space that there was, and only a checkpoint, which needs room, frees some.

**Fix.** With under 256 MiB free, or half of a small disk, an agent declines to fetch. Stand-ins answer for those sources.

**Left.** History that an agent has already saved is not given up when something else fills its disk.

**Test.** `TestFetchedHistoryLeavesRoomForWrites`, which failed before.
