# The history checker on the log store

The checker had three kinds of store, and [had never passed whole](../replaced/runs-of-the-history-checker.md). It now has a folder and a bucket.

## What an answer may do after a loss

The old design refused reads until agents had mended the store, so the rule was simple: no answer is ever wrong. A gap holds nothing up, so a graph can now show a hole.

| Option | Verdict |
|---|---|
| Judge such a graph against the writes before the backup | It does not fit. The checker knows each host's writes as a prefix, and a hole is followed by live writes. A rate across it can be too high as well as too low. |
| Excuse every answer with a gap's warning | Too loose. The warning lasts until an admin comes, and would hide panes that were never built again. |
| Excuse its values only if its `as_of` is before an audit saw the store whole | Chosen. The warning must name a gap of that loss. The values of those answers are not checked at all: 7,041 of 238,000 answers in the first pass. |

Only the owner judges conflicts, and it takes writes during a gap. So a second value can take a lost sample's place until its agent has sent it again. The design had said "until a node calls".
Reading the code showed that before any run did. The rival now leaves those samples alone until the store is whole, and the limit's wording was changed.

Direct writes got stricter. They counted within 5 minutes, and now count from their acknowledgement.

## Bugs that it found

| Fault | What happened | Cause | Fix |
|---|---|---|---|
| `corrupt agent`, and the same of an aggregator and an engine | The node never started again. | A damaged `store-id` was fatal. | It counts as absent. Positions name their store, so an agent's journal still cannot go to another. |
| `mute an owner` | No takeover in 3 minutes. | Each caller had up to 32 idle connections. Each carried one more request, and an owner beat whenever it was called. | A caller says when it has had no answer, and only other calls make an owner beat. |
| `deafen an owner` | Its logs were taken in 22 s, and 6 s after each takeover two logs stopped again. | It could still call out, so it asked for its share and got it. | A node calls the taker before it hands a log over. |

The store's own tests cut links in both directions at once, and so had missed the last two.
Closing a doubted peer's idle connections would also have mended the second. It was not tried: Go closes them only for all peers, and a fleet would make handshakes whenever the store was slow.

## Where the checker was wrong

- It polled the store's status to see a takeover. It can reach every node, so its own calls kept an isolated owner beating. It now reads the claims in the bucket.
- It required each point of an HA pair to be a sample that was sent. At a change of leader a lower value reads as the old leader's last, as documented. It now allows exactly that value.
- Its new probe for a gap's warning took a refusal for overload as a failure, at a time when no plan was active and every query went to the store.

## Overload

The first pass had 15 clusters beside other work, at a load of 150 to 200, with 35% of the processor's time stolen. Of 28 clusters 21 failed, most only by time-outs and refusals for overload.
No value was wrong and no sample lost. The failures fell in the same seconds in clusters with different faults. Those that were played again, at a load of about 40, passed.

An engine with two cores has three slots for slow raw queries, and holds one while it waits for the store. With no plan it gets four such queries a second, so a queue builds once a read takes 0.75 s.
That is why a restore shows overload first. The limits and the load were left as they were. The checker now builds before it starts, boots three clusters at a time, judges on six cores, and shares one limit on clusters among its kinds.

CI then failed in 4 clusters, beside background work at the lowest priority and a load of about 100. Three had 4 to 11 time-outs each after a restore.
The fourth had no loss: raw queries slowed for 35 s around a rollout, to 25 s at worst, and the engine's estimates, which are wall times, then refused nine.
CI now gives the checker a quiet machine. That avoids the overload and does not mend it: an engine still queues a query for up to its own 2 minutes, far past a client's 30 s.
No profile was taken, so the slots are a likely cause and not a proven one.

When the store falls silent, a query that asks the agents takes up to 21 s to be refused, where others take 9. The checker's clients give up at 30 s, so that leaves little room.

## Planted bugs

Each ran under `restore raw under a paused agent`, by `GOFLAGS=-overlay=FILE`.

| Bug | Caught as |
|---|---|
| An answer from summaries has no warning of a gap | 145 wrong answers, and no warning before the gap was cleared |
| Requests that are not for drawing are answered in a gap's first 2 minutes | 40 such answers |
| An agent leaves one metric out when it mends | 282 samples still lost after 5 minutes |

## The soak

It ran once, for 6 minutes in place of 62. All 3,885 answers were right, and none of 24,272,784 samples was lost, with 7 kills of the store, 3 of them in a cut.
It failed on seven measures of memory and disk that had not levelled off, such as the raw node's memory: 57, 142 and 193 MiB by thirds. So short a run cannot tell a leak from a cache that is filling.

## Times

In that first pass, 35 restores were mended in 1 to 76 s, with a median of 12 s. One of the longest was under an idle agent, which calls once a minute. Takeovers of a dead or paused owner took 11 to 28 s.

## A run of all faults at 2d896e3

Seed 60173, with 14 clusters at a time. It was stopped after 53 minutes and 569 faults, before the last clusters on a bucket had ended. So it was not whole.
Running it beside the soak, and beside other work at idle priority, was a mistake: the load average was 60 at first and then 200 to 400. Idle priority does not protect memory bandwidth, the disk, or a core's other thread.

No answer that was judged was wrong. 13 of 14 clusters with partitioned summaries passed, and one had a single refusal. Three clusters on a folder failed, and 15 on a bucket.

| Failure | Clusters | Cause |
|---|---|---|
| An install hung, or a rollout never ended, under `deafen controller` | 2 | A real bug: [a deaf leader kept its place](../decisions/catalog-in-the-log.md). Fixed. |
| "No answer was rounded" | 2 | The test was wrong. Its wide graph has `le`, which is no longer rounded. It now renames that label. |
| A pair showed nothing near its last acknowledged sample | 1 | That sample was scraped 6 s after the test began to stop the replicas, which it did one after the other. It now stops both at once. The test ended before it read each replica's own samples. |
| Queries were refused, or passed 30 s | 15, all but one on a bucket | Not traced. The machine's overload is a likely cause, but clusters on a folder ran under less of it, so this does not clear the bucket's path. |
