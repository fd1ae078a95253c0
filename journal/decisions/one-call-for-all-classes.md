# Fewer calls: one for all classes, and none for an agent's aggregators

*ms* is processor time for a host and minute. The builds ran side by side on two cores of a busy machine, with full hosts, the 50 panels, mutual TLS, a folder in memory, and no queries.
Each figure is of one window of 60 to 100 s. Builds that differ only in another role differed by up to 7% once they had settled, so trust the counts over the small gains.

## Problem

In a profile, no function of an agent or a raw node stood out. Waking up did: the Go scheduler and its monitor thread were a fifth of an agent, and a third of a raw node.
That goes by the number of calls. In a minute an agent had these:

| With | Calls | Now |
|---|---|---|
| Its aggregator: live panes, for each of three classes and six grid times | 18 | 6 |
| Its aggregator: progress | 6 | 6 |
| Its log: writes | 5 | 5 |
| Its log: which aggregators to link to | 4 to 5 | 0 |
| Its log: a check for losses | 1 | 1 |
| Its log: HTTP/2 pings after 5 s of silence, by arithmetic | 5 to 8 | 5 to 10 |

## Live panes

Classes are pulled apart so that the last minutes never wait for a stand-in that reads a day.

| Option | Verdict |
|---|---|
| The shard fetches all classes together while no agent is silent | A prototype, which saved 16% of an aggregator. With 1% of agents paused, two shards in three have a silent one, by arithmetic. The first round after a death also waits for the day's stand-in. |
| The contributor's cache enters the other classes' panes with the first call | Argued. A cache's fetch ends in one piece, so they would wait for the first class's stand-in. |
| **The first call carries the others' wants, and each race takes that reply as its agent's** | **Chosen.** Caches, races and stand-ins are unchanged. |

The agent answers only the lists that it knows to be quick, which it has evaluated anyway. A reply serves another class only if that asks for the same newest record of each source,
and the store has confirmed the copy, which now takes one confirmation and not three. A class waits at most 500 ms for another's call, [unless that is known to be quick](catching-up-on-starved-agents.md).
With 20 hosts, a log of the calls showed 280 joined of 280.

## An agent's aggregators

The reply to an append now lists them, if all its sources are of one shard. An agent with several shards in a log still asks, and so does one that has not written for 20 s.

## Each change's own gain

| Change | Hosts | Agent, ms | Aggregator | Raw node |
|---|---|---|---|---|
| One call for all classes | 120 | 76.9 to 71.5 | 29.8 to 26.2 | 20.5 to 20.4 |
| Aggregators in the replies to appends | 90 | 69.2 to 66.1 | 27.9 to 27.3 | 22.0 to 19.2 |
| The same, in an earlier window | | 88.6 to 85.8 | 27.0 to 30.3 | 22.0 to 19.0 |
| *Not taken:* pings after 20 s | 90 | 66.1 to 63.4 | | 19.2 to 16.8 |
| *Not taken:* 1 ms of timer slack for servers, as agents have | 120 | | 39.6 to 37.8 | 18.0 to 15.9 |

The first window of the first row, just after the load, gave 91.2 to 114.8 for agents and no gain for the aggregator. That build had started last, and the difference was not traced.

Later pings would find a silently dead connection after 30 s and not 15, and no other node can answer for a log. The kernel's keep-alives would cost no wake-up, but cannot see past a proxy.
Timer slack delays the hand-over of a processor that is blocked on a disk. What that does to acknowledgements was not measured.

**Wrong guess: two calls in three are two thirds of the transport.** The three calls came within milliseconds, and had shared most of their wake-ups.

## Not built

**No framed stream was built or timed against HTTP/2.** By the profiles from before these changes, it could replace HTTP/2's goroutines and framing, and some of their wake-ups, but not TLS or the system calls.
Only 13% of a raw node's time was spent serving appends, and 40% of an agent's was outside all its handlers and its collector.
