# Engines on the log

## The problem

An engine's round began by having the catalog vouched for, since only the catalog knew the shards and their members. Its cursors were a clock time for each agent.
A store that went back was found by guessing, and the engine then deleted its folder and restarted. Answers warned of losses from the catalog, which an engine could hear of late.
[A restart of the store with one dead agent](old-graphs.md) stopped all rounds, for 268 s on Cortex.

A round now reads the head of each log. What had to be decided was which positions an engine keeps, and how a gap reaches an answer.

## Positions

A pane has every record up to the cursor, and may have later ones. A snapshot can take back those and leave the cursor.

| Option | Outcome |
|---|---|
| Keep the highest position | Not built. There is none: two histories use the same numbers. |
| Keep positions for each pane, and drop only the panes of a lost one | Not built. Aggregators merge panes, so most would have every position. A restore is rare, and changes most panes anyway. |
| One set for the engine, which each round confirms and replaces with the log's head | Chosen. It costs one more call for each log in a round, and none if nothing was written. |

Three other ways in which panes arrive needed more than that.

- **A copy** must reflect the receiver's cursors, and those can no longer be compared with the source's. So the source does a round that begins after the call, and has the store confirm the
  receiver's cursors with that cut. The round alone is not enough: a source that has rebuilt after a restore would hand its holes to a receiver whose `as_of` is from before it.
- **The disk.** A manifest newer than its checkpoint used to be fine, since its panes could only be fresher. Now they may reflect positions that no file has. The stamps must be equal, and the
  positions are noted after the flush. A kill between the two writes therefore costs a rebuild. Putting the positions into the manifest would avoid that, and would teach the columns about logs.
- **A pull that is under way** when the panes are dropped could land in their successors. Deleting the folder and restarting used to rule that out. Each bundle is now marked under the lock that a landing holds.

## Gaps

| Option | Outcome |
|---|---|
| One list in each engine, from its last round | Wrong. An engine that is cut off from the store still answers from another's panes, which may have been rebuilt with the hole. |
| Read the heads for each answer | Not built. Summaries would need the store for every request, and old graphs would end. |
| Gaps travel with what was read: the store's samples, a fleet's heads, another engine's coverage, tables and answers | Chosen |

The first sketch ended a warning when the gap left the heads. But a pane that awaits its repair is served for up to `max_lag`, under an `as_of` that claims the lost writes.
So a cleared gap stays for as long as some pane is older than the round that found it cleared.

After a snapshot the store knows of no gap until someone shows it a lost position. A raw read would have passed the hole off as whole until the engine's next round.
Each read now carries the engine's positions, and what its last read saw. Asking in a call of its own would double the round trips, and leave a moment between the two.

Each of these has a test in `internal/role/engine/round_test.go`, on a real store. Taking out any one of ten such lines made its test fail.

## What went

Pacing of reads by their estimated cores was for Cortex. Sizing a slow read from the index went with the embedded TSDB, so a query past the limits of raw is now refused only once it has read that much.

## What is left

`repair-block` gives up samples and keeps every position. A stand-in that reads that block before the engine's next round gives a pane with the hole, and the warning comes up to 15 s later.
