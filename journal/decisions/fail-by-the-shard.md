# A merge of history fails by the shard, and waits for room

## Problem

On 40,000 agents, roots failed 15 to 41 times for each engine, and the log named an aggregator that ["does not answer"](every-aggregator-merges-history.md#the-second-run).
A review of the code, by a model, then found why one missed ping was so dear, and that a lack of room would be the next failure:

- A floor with a stamp was offered to one aggregator, once. The merge failed after the slowest other shard had sent its part, and the engine then merged the regions itself.
- A merge with no room failed, and the engine asked for a quarter as much, outside any swath.
- One failed slice failed the whole pull, with up to 15 good ones.
- The cache of merges was keyed by the views of all 355 shards, and kept history for 2 minutes.

No rig of processes has a merger with 89 children. So the first step was a test with real pullers, rooms and caches on 160 aggregators, and 355 scripted shards (`internal/protocol/pull/scripted_test.go`).
It counts merges, the parts that shards send, and the shards that a call for panes makes an aggregator take up. Each such cold start has all of a shard's agents evaluate again.

## What a fault costs

Four slices need 16 merges and 1,420 parts. Time is simulated, so the counts do not depend on the machine.

| Fault | Before: merges, parts, cold starts | Slices without a root | After: merges, parts, cold starts |
|---|---|---|---|
| An aggregator is silent for 7 s | 27, 2,035, 0 | All | 16, 1,420, 0 |
| The engine is silent for 7 s | 32, 2,840, 0 | All | 16, 1,420, 0 |
| All aggregators lose each other for 7 s | 60, 2,912, 0 | All | 16, 1,616, 0 |
| A shard moves | 27, 2,039, 8 | All | 16, 1,420, 0 |
| An aggregator restarts | 27, 2,039, 0 | All | 16, 1,420, 0 |
| An aggregator dies, and a round moves its shards 14 s later | 27, 2,035, 24 | All | 16, 1,420, 0 |
| One shard has no stamp | 16, 1,420, 0 | All | 16, 1,420, 0 |
| A shard has no room for 10 s | The pull fails | | 16, 1,420, 0 |
| Twelve slices, on aggregators with room for about two | A pull fails | | The least: 48, 4,260, 0 |
| The second holder comes 10 minutes later | 32, 2,840, 0 | None | 16, 1,420, 0 |
| The second holder has seen one shard move | 24, 2,128, 0 | None | 16, 1,420, 0 |

After the change every slice has its root. On real processes, `compare run fleet --regions 2 --aggregators 2 --slow 0 --first-pass` had two aggregators stopped for 4.5 s each:

| Commit | Slices without a root | Merges | Day graphs |
|---|---|---|---|
| b22c6828, before | 98 | 1,085 | 163 s |
| 2e96d572, after | 0 | 582 | 72 s |
| 2e96d572, with no stop | 0 | 484 | 56 s |

Each is one run on 8 cores of a busy machine. The two commits also differ by cheaper agents and merges, so the seconds are not this change's own gain.

## Who retries what

| Failure | The one level that retries it | For how long |
|---|---|---|
| A shard is silent, has lost its view, or has no room | The node that calls the shard | 30 s |
| A merger or a root is silent | Its caller. The merge goes on meanwhile, and the next call joins it. | 10 s, and then the next merger |
| A slice outgrows its reservation | Its merger, with the room to itself | Once |
| A merger cannot reach a shard that the engine can | The engine, by another way | Once for each way |
| A shard is still evaluating, or a pull is too large | The engine's lane, for the slices that failed | Until it lands |

All calls of one callee share its patience, so only the first slices of a lasting cut wait. Live panes, queries and repairs still fail at once, since someone waits for them. [Long repairs at first did not](../bugs/overload/a-repair-waited-out-a-cut.md).

## Finding a shard that has moved

| Option | Verdict |
|---|---|
| The merger names the missing shard, and the engine sends new floors | Argued. The merger must keep a sum that no call owns, and two holders would each resume it. |
| Send cursors in place of stamps | Argued. A 0.5.0 merger would then neither cache nor withhold. |
| The merger tries the shard's list, as an engine does | Argued. One missed ping would start a shard cold. |
| **Floors carry their cursor in a new field, and others answer only if a round has given them the shard** | **Chosen.** Only rounds move shards. |

The first version exempted the floor's own aggregator from that condition. The test then counted 8 cold starts, on an aggregator that had just given the shard up.

## Room

| Option | Verdict |
|---|---|
| Wait when the sum grows | Argued. Two merges with half a sum each can wait for each other. |
| Ask every shard for its size, and then wait for the true bytes | Argued. Every waiting slice would fill the shards' caches. It gains little once engines pull only swaths that are ready. |
| One queue for roots and mergers | Tried as a planted fault. The test of little room fails, since roots hold the room that their mergers wait for. |
| **Wait before the first call, by the plan's reservations. One slice of each priority, plan and level is always let in.** | **Chosen.** |

Slices have a share of the room apart from the shards' own swaths, which they wait for. The estimate is high for plain sums, which only makes fewer slices run at once.
In the run with no stop, slices waited 14 s for room in all, over 484 merges.

## Sharing a merge across a move

Revisions of two views cannot be compared, and neither can positions until a log has put them in one history. So the merger asks the one shard what was written between the two cursors.

**A wrong first version** stopped there. A cache that is keyed by views dies with a view, and a view dies when its log loses a record. One that is keyed by shards does not.
After a restore, an engine would have dropped its panes and got the same ones back, for 12 minutes. Reading the change again found it, a few minutes after it had landed, and no seed had.
The logs now confirm a merge's positions for each new caller. That is up to 16 calls to the store for a slice.

Merges stay cached for 12 minutes, and give way only to each other while they have under a third of the pool.

## The speed of a merge

| Change | Gain |
|---|---|
| A shard's files have a part for each slice | Four slices read 21,875 bytes of a file of that size, where they had read and decoded 87,500. By arithmetic the largest summaries have up to eight. |
| An engine's full batch ends with a whole slice | One merge for a slice, and not two. It was not timed. |

The rig's shards have their swaths in memory, so it shows neither. On the fleet the first shard has a swath long before the last.

In the run with no stop, the last engine ended 1 s after the last agent. So merges are not that rig's tail, and three ideas were left alone:

- **One call to a shard in place of two.** The first brings only a size. By arithmetic the fleet's first pass has about 150,000 of those, spread over 160 aggregators.
- **Cheaper compression.** It is 7% of an aggregator's time there, where a region has four shards. It is paid for each region, so with 89 it is far less.
- **A higher `--history-rate`.** Engines waited 1 s for their links. The fleet's fullest needs 36 s, spread over the whole pass.

## Costs

- The first slices that meet a lasting cut between aggregators wait 10 to 30 s before another way is tried. [Those waits add up](../bugs/overload/a-rollout-waits-out-a-cut.md).
- A shard that never has room for a swath is asked for 30 s before the engine asks for less. [A merger could itself be the cause](../bugs/overload/a-merger-took-its-own-shards-room.md).
- A summary that keeps failing on one shard holds up the others of its request for as long.
- A request for history has a cursor for each shard.
- The largest slice that a merger takes is a quarter of its room, and was a third. Slices and swaths together may now take seven eighths of it, where they had half.
