# Only an agent's word, or an admin's, ends a doubt about lost samples (2.5, 21.4, 21.17, 22.1, 22.2)

**Extended.** [Not every word counts, and more is now reserved](who-may-end-a-doubt.md).

**Problem.** After a store has gone back, it does not know what it has lost. Release 0.4.1 took silence for "nothing is owed" in three places,
and each lost acknowledged samples. Marked tests showed all three.

| Silence | What was lost |
|---|---|
| An agent did not call for 45 s, and its reservation ended | A second value took its sample's place (2.5). |
| No node showed a bucket's log a lost position | That log had no gap, so a down agent's samples were missing with no warning (21.4). |
| An emptied agent declined to fetch a shared host | It said that it owed nothing (21.17). |

## Reservations

The three expiries of a reservation are deleted. The question that remains is what to reserve for an agent that says nothing.

| Reserve for a silent agent | Outcome |
|---|---|
| Everything before the gap, for 45 s | 0.4.1. It loses values. |
| Every source's backlog, until an admin acts | Not built. Senders keep their order, and all have a backlog after an outage. Of 40,000 agents one is always down, so every gap would stop the whole fleet's writes and alerts until somebody came. |
| The backlogs of the sources that the backup lists it for | The first prototype. It missed hosts that are new or have moved, and samples from a fast clock. |
| That, the sources that it wrote to the replaced store, and every source that is new | Chosen |

- **New sources.** A source that the log does not know may be any silent agent's, also one that only another log knows. All of the gap's times are reserved in it.
  It stops being new when an agent resends it. A fresh sample does not count, since an earlier attempt was got past in that way.
- **Moved sources.** `terrace restore --replace` already read the old store for its agents. It now keeps a hash of each one's sources in the roster.
- **Fast clocks.** The first idea was to refuse samples that lie in the future. That only delays the second value, since its sender repeats it until its time has come.
  So an owner remembers the times that it has refused, for each source. Reserving the whole source after one such sample was dropped on paper: one rival would stop a healthy host.
  A source whose last header shows a lead is judged by its own clock, and a sample that comes over a minute late is not fresh.
- **Unknown agents.** For 45 s after a restore or a replacement, every backlog waits for running agents that the backup lacks. Only time can find an agent that nobody knows.
  Doing the same after a snapshot failed `TestWritesGoOnAndPanesStopWhileAnAgentMends`: the write that reveals the loss is stamped before the gap, so it was held too. It would gain little, since such a log has taken writes unknowingly.
  A first version also held every backlog until all logs had answered. One log that does not open would have stopped the others for good, so that wait is only for new sources.

[Three cases remain](what-no-store-can-know.md). For those, a resend that finds another value records both in the gap, before it is answered, and `clear-gap` lists them.
Letting the resend win would break the second value's acknowledgement instead, and needs a format that can take a sample back.
The list is in the manifest, so it is bounded, and the rest is logged. Objects of its own would have needed their own sweeping.

**The price.** Hosts that fail over from a dead agent, and hosts that start within 10 minutes of the gap, get 503 until an admin gives it up. So does a central sender that has one of them in its queue.
With the first prototype, senders stalled so in 7 of 40 seeds with restores. The six that were traced each awaited an agent that a clone had erased, so the simulation now gives such agents up.
An agent that dies after saying that it owes, but not what, holds its whole log's backlogs. Every restore holds backlogs for 45 s.

## Logs share their losses

Logs already asked each other for their rosters every 2 s while they had a gap. That call now carries the losses, and no gap is mended before every log has answered it. The special case for folders is gone.
The catalog's log takes part as a caller. If all agents are down, a controller may be the only node with a lost position.

**The price.** If only the catalog's log goes back, and the raw nodes restart, every log of samples gets a gap that it did not need. Queries are then refused for 2 minutes.

## An emptied agent refills all of a shared source

It cannot tell its own series from others', so it fetches them all, within its room. Behind a load balancer that copies other agents' series once.
If a restore comes first, it reports itself short, and must be given up.

## Two smaller ones

A raw node's own API was exempt from refusing over an unmended gap (22.1). The exemption is deleted, and the checker's audit asks for drawing.
An agent took samples that were written straight to the store for its own, and dropped its waiting scrapes as too old (22.2). The holdings now record such a writer.

**Tests.** `places_test.go` and `refill_test.go` in `internal/role/agent`, and `gaps_test.go` in `internal/role/store`.
