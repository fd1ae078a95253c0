# The catalog as a log in the store

## The problem

The catalog lay in an embedded etcd, beside a store that could be restored without it. Two authorities could each go back in time, and the controller had to guess which had.
It also kept a claim for every source, so a write from a new host needed a majority of controllers. The package had 11,200 lines besides its tests, and few of them planned anything.

A real Prometheus showed the cost. It scraped 20 hosts each 2 s. All three controllers and one of two agents were killed, and one target was added. One run each, of 90 s, on an overloaded machine:

| | Known hosts' newest sample | The new host | Summary answers, of 90 |
|---|---|---|---|
| etcd and claims | 87 to 89 s old: the sender repeats a 503 for ever | Not stored | 90, of stale samples |
| The log | 4 to 6 s old | Stored, and counted in summaries | 90 |

The package now has 4,300 lines. Only the options in bold below were built; the others were judged by argument.

## Who leads

| Silence is | For | Against |
|---|---|---|
| No answer to a ping | An idle cluster writes nothing | Two controllers that reach the store, and not each other, depose each other for ever. One that has lost the store needs a second mechanism to hand over, as before. |
| A lease with a time in it | Usual | It compares clocks. |
| **No record of the leader in the log** | One mechanism for death, pause, partition and loss of the store | A record each 2 s, and so a snapshot each 17 minutes |

A watcher counts silence only while its own reads of the log work, and starts again if it was itself held up. Otherwise every outage of the store would end in a change of leader.
Leadership protects nothing: each record names the one before it. It only gathers the reports in one memory. So aborts, drains and removals need no leader at all.

etcd elected a leader in a second or two, and this takes 8 to 10. A leader that stops resigns, and one that restarts succeeds its own id at once, so only a lost machine costs the wait.
It succeeds its id only once, since a clone and its original would otherwise take turns.

Heartbeats must not make 172 followers fetch and save the catalog. So followers hold the position of the last record that changed it, and a poll that finds nothing new costs the store nothing.

## Followers have no order to go by

Revisions followed the clock, so that a restored catalog would not repeat one. Positions can only be equal or not. Two rules replace the comparison:

- A controller gives a follower another catalog only after the log has judged the follower's position, and then from a fresh read. A lagging controller cannot take a follower back, and a log that went back gets its gap first.
- A follower takes a reply only in place of the copy that it showed, and otherwise asks again.

`terrace wait` used markers to learn, with no controller, whether it had missed an install. "Any later record" is no substitute, since heartbeats and a resignation are records, and a snapshot hides them all.
Having followers decode the log would give each engine and aggregator twelve generations of reports. So each record's header has a digest of the generations in use, and only the last one is compared.

## After a gap

The log may have lost a record that retired the generation which it still calls active, so a gap voids them all. That is a pure function of the log, and every controller agrees without a record.

| Question | Choice | Why not the other |
|---|---|---|
| Which queries are served again? | Those that the log has | A restore may be meant to undo an install. And engines may hold different ones. |
| How does a lost plan come back? | An engine hands its queries to the catalog, as a void generation | Asking engines at `plan rollback` needs them to be up then, and a second path through the rollback. |
| What names a generation? | A random 64-bit id | The design had the position of its install. But nodes are asked to veto a plan before its record has a position. |
| Its number? | Past the highest that any node reports | With all those nodes away it can still repeat, and only the id tells. A test does that. |

An engine's plan lists only some queries, so engines fetch the full list and keep it as opaque bytes. An upgrade's queries enter as a void generation too, so one duty stages both.

## Agents no longer enrol

Admission needs their number and their least budget. The number comes from the tables of sources. Whole rows list each source's metrics, which status must not fetch for 40,000 hosts, so a new call sums them by shard.
The budget comes with the measurement, which asks the agents anyway. An agent that has never written is invisible, so the supervisors pass its budget as a flag. An install reads the heads itself: a shard that the leader had not yet placed would have been left out of the measurement.

## Placing

Engines route a new shard by rendezvous hashing, and placing starts from that list. With 96 shards on 24 aggregators, the hash left 19 too many on some, and placing moved exactly those. A later shard moved no other.

## At 40,000 agents

`test/scale`, one run each. The runs were on different days and loads, and the earlier one had its store 100 ms away.

| | etcd and claims | The log |
|---|---|---|
| Controllers' cores while a fleet starts; at rest | 4.4; 1.2 | 0.3; 0.3 |
| Memory, at most | 332 MiB | 134 MiB |
| Sent to the followers while hosts arrive | 12 to 32 MB a second | 2.5 MB a second |
| `terrace status` | 59 ms | 155 ms, since it asks the store for all writers |
| An install, after the leader is killed; stopped (2 agents) | Not measured | 9.9 s; 0.3 s |

## Wrong guesses

- Only polls and reports named their store at first. An engine with the wrong `--controllers` could still have relayed an install to another cluster. Now every call names it, in a header.
- A new log's first read waited a second for a record, during which the controller called the store silent and refused an install. A controller that is not yet fresh now reads without waiting.
- A backup has the addresses of the leader and of every node, so a drill would have called them. A gap ends the leader's term, and a catalog in a store with another id forgets its nodes.
- The old controller also told an emptied store that it was emptied. Without that, its query API answered 200 with nothing. An empty store now refuses users while another store's nodes call it.
- A leader that could call out but not be called kept its place for ever, since its heartbeats reached the store. etcd's elections had hidden that. The history checker found it: an install hung for 3 minutes.
  A controller that nobody has called for 10 s now neither beats nor takes over. Letting a follower depose a leader that it cannot reach would make two that are cut off from each other take turns.
