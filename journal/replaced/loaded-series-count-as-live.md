**Replaced.** This entry is about a mechanism that is gone. Its subject: the embedded store.

# Series that were only loaded counted as live

Found by the independent check of [admission by count](full-store-refuses-everything.md), which caused it by letting any number of series pass through the head.

## How it showed

- After a load of 200,000 series of 90 minutes ago, a store of 128 MiB restarted at 211 MiB, and refused everything.
- After a load of 30,000 and a restart, one new live series got a 429.
- During and after a backlog, half of 6,000 new live series got 429, with room for them all.

## Cause

The in-order log has a copy of every late sample, and a replay takes those for samples in order. So a start held every series that had been loaded since the head's last cut, and kept them.
And the bytes of series with only late samples were one number, taken off after each move. A series that got another late sample during the move stayed, and now counted as live.

## Fix

The store keeps the set of those series. After a move it looks at each one that is left. Those that have gone are ended in the log by the tombstone that the TSDB writes for its own evictions,
so a replay drops them as it reads on. One that has been made again gets no tombstone, since a replay would end both. Writes wait while that is decided.

That leaves the series of the last late samples before a stop. A start moves every series with no sample in the last hour to blocks, which is safe whatever made it so.

| Option | Why not |
|---|---|
| Write the tombstone from the TSDB's callback | A write can make the series again before it is logged. |
| Take the copies out of the log at a start | It needs a durable list of what has moved, and a rewrite of every segment. |
| Only evict at a start | The replay's peak comes first. |

## Tests and cost

`TestAStartDoesNotTakeLoadedSeriesForLiveOnes` and `TestSeriesThatGetLateSamplesDuringAMoveDoNotCountAsLive`. The log is reached by reflection, and the first test fails if a later TSDB lacks the field.
