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

`repair-block` gives up samples and keeps every position. A lane that fails on the damaged block tries again each second, so it would land the hole just after the repair, and up to 15 s before a round
saw the gap. That was first written down as a rare race, and is in fact the usual order. So a lane reads the heads before it lands history, or live panes after a failure.
Having aggregators pass gaps up with their panes would be exact, and would put gaps into their caches, mergers and archives too.

Each of these has a test in `internal/role/engine/round_test.go`, on a real store. Taking out any one of eleven such lines made its test fail.

## What went

Pacing of reads by their estimated cores was for Cortex. Sizing a slow read from the index went with the embedded TSDB, so a query past the limits of raw is now refused only once it has read that much.

## Outages

`terrace up` had 2 aggregators, 2 engines and 3 agents, one of them stopped throughout. 24 hosts wrote every 15 s, and retried each second. Each engine got a graph for drawing and two instant queries a second, all planned.
Faults began a second before a round was due. MinIO had 3 raw nodes, and the victim owned 7 of the 17 logs. These are single runs, on 32 cores with a load of 25 to 220.

| Fault | Refused | Worst lag | 8b12857, with a dead agent and 30 hosts |
|---|---|---|---|
| Folder: the store stopped, or killed, and restarted | 0 of 210, 0 of 204 | 15 s | None on the embedded store. 268 s on Cortex. |
| Folder: paused for 30 s | 0 of 390 | 39 s | |
| MinIO: a node stopped and restarted | 0 of 210 | 15 s | |
| MinIO: a node killed, and down for 60 s | 0 of 564 | 20 s | |
| MinIO: a node paused for 60 s | 0 of 558 | 39 s | |
| Folder: down for 180 s | 0 of 426 graphs, of which 254 warned. 528 of 852 instants, each within 2.6 s. | 188 s | All panels for 132 s |
| The whole cluster stopped and started, twice | 0 of 420, all from summaries. The slowest took 2 s. | 15 s | For 21 to 23 s |
| The whole cluster killed and started, twice | 6 of 414, in the first 0.1 s, before an engine listened | 14 s | For 24 s |

After the 180 s, every answer was fresh at once, and from summaries again within 5.6 s.

- The first whole restart sent 40 of 136 instants to raw, for 10 s. The store now confirms the clock before the first round has ended, so requests were let in too early, and one raw answer keeps a panel on raw until the next pane.
  An engine with saved panes now holds them for up to 3 s more. One kill still did that, for 10.1 s, with none refused.
- No healthy host was named dead while the store was down. But for a second after it was back, the store answered before the senders had retried, and 4 raw answers named up to 18 hosts. Those are exact. The shipped alert waits a minute.
- A query for the agents needs the heads. It first waited 20 s for them, to outlast a takeover, and the simulation's limit of 10 s for a refusal failed. Only planned requests wait so long now.

## What is left

A paused node of a bucket left 21 s of `max_lag` unused, on tiny logs. A takeover that takes 45 s or more, as [a full one did](../measurements/log-store-against-its-targets.md), would refuse instants. Planned requests that agents serve were not in these runs.

A live pane that is the first ever to reach a repaired block can still show its hole before the next round.
