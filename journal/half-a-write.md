# Half a write in summaries

## Problem

Each summary was repaired on its own. With a late write every 10 ms that raised two counters together,
`sum(max_over_time(started[5m])) - sum(max_over_time(finished[1h]))` was sometimes not 0, with error 0. No state of the raw store gives that.
A pane reflects at least its cursor, and may reflect more. So two panes can both be fresh and still disagree.

## Options

The first four were argued and not built.

| Option | Why not |
|---|---|
| Evaluate at exactly the cursor | Agents would keep a snapshot for every engine's cursor, and a stand-in has none. |
| Stamp each pane with the last write at or before its time, and compare stamps | A late write changes the stamp of every later pane, and only those within each window are repaired. Panes that agree would look as if they did not. |
| Only read panes that a round has found untouched | Sound, and needs nothing of the lower tiers. But one host that stays late touches the newest panes in every round, so at fleet size the query would always go to raw. |
| Evaluate all summaries of a class together | A late sample of one metric would repair them all, and history would come in slivers that each read their window again. |
| Bundle the summaries of each planned expression, and use the third option for any other pair | |

Safety rests on the query's check alone: two panes came from one pull, or were found untouched. Bundles make that check pass. So a bundle
may lose a failing summary, or be split over engines, and the cost is lag or raw.

## Result

On one agent, aggregator and engine, with a late write every 10 ms for 40 s, none of 27,038 answers from summaries was wrong.
`TestNoAnswerShowsHalfAWrite` demands that every query of the planned expression is served meanwhile. It fails without the query's check,
and without the check of a read from another engine.

We expected it to fail without the caches' alignment too. It does not, so `TestCacheNeverMixesTwoFetchesOfABundle` holds that rule.

## What it costs

These follow from the design, and were not measured.

- A bundle goes at the pace of its longest window, and a repair of one summary pulls the others at the same times.
- A pair that is not in one bundle is up to one round further behind. `terrace wait` ends with one more round for that reason.
- A stand-in's memo can lack a write that its plain read has. So a stand-in of a bundle with a long window reads the markers once more.

## Offsets

`started - finished offset 20m` reads panes of two times. One write raised both, the newer pane had it, and the older had not been repaired yet.
The rule for any two panes is that neither may have landed after the other's `as_of`.

| Option | Verdict |
|---|---|
| Pull the older pane in the same call | A call may take each time from another cache. And the older pane is the newer one of another step, so each pull would tear that step. Not built. |
| Each tier reports the oldest sample written since the engine's cursor | Sound and adds no lag, but every cache would have to track it for each engine's cursor. Not built. |
| The rule alone | Built. With one host 2 minutes late the newest panes are replaced in every round, just after it, and the query is refused. |
| The rule, on the panes as the last round found them | Chosen. Those landed before the round, which has shown that the older pane is untouched. |

`TestALateHostLeavesOffsetsOnSummaries` fails with the third option, and with the fourth all its 90 queries are served. The cost is up to one round more of lag,
and replaced panes of the last 15 minutes stay in memory for that round. A host that is later than the offset still sends the newest steps to raw.

Our first test of this passed without the fix. The planner had put the offset inside a summary and bundled it, which was safe already.

On the agents, a query that pairs different times is one call. But an aggregator halves a call that is too large for an agent. It first refused only where some operand lay wholly
in one half, which misses a subquery's offset that is shorter than half the graph, and a subquery under `@` that spans the middle. The spans do not tell what a value pairs, so the engine now says
in the plan whether it may be halved. The cut is at an evaluated time, since operands on different grids have their panes at different distances from that.

## Parts

Groups are hashed into parts, and each part is a call of its own, so two buckets of one histogram could be evaluated on either side of a late write.
A value that joins groups now needs a pane that a round has found untouched. No kept snapshot helps here: a touched pane may be torn in itself.
So with a host that stays late, such a query's newest steps go to raw. The better cure is to cut parts so that no value spans two.
A value of one group is whole, and is served as before. That includes the values of a `topk`, though its choice compares groups of different parts.

## What is left, and why

Each case takes a write that is newer than the answer's `as_of`, so the answer still has all that it promises to have.

| Case | Why no design that we found will do |
|---|---|
| The steps of a graph | Each point is right for some state of the store. One state for all would mean publishing a day's repair in one step, from one snapshot of each agent. |
| The panes of one long window or subquery | Each pane has a scrape whole, but a backlog may show for some of its times only, as if it had been sent in two requests. The rule for offsets is sound here too. But a late host touches several panes of the window in every round, so it would never pass in a fleet. |
| The choice of a `topk` over parts | The same: the rule for parts would refuse the widest rankings whenever one host is late. |
| Operands from summaries and from raw in one point | The store cannot be read as of an engine's cursor. Asking afterwards whether anything was written fails with any late host, and misses a write whose marker has not come yet. Sending the whole query to raw is sound, but gives up `mixed` answers, and a large one is then refused. `source=raw` does that on request. |

## Cortex

A push reaches each replica by itself, a replica shows a late sample as soon as it is added, and a read merges whichever two replicas answer first.
No request names a snapshot. We considered these, and built none:

| Option | Why not |
|---|---|
| Read the markers before and after | A marker follows its samples. A write that is half stored has none yet, so both reads agree. |
| Read twice, and compare | A push that is stalled or has failed stays half stored for both. |
| A second marker before the samples, and readers hide open writes | Its span does not say which samples are new, so hiding it would hide acknowledged ones. It also adds a third push to every write. |
| The same, and readers wait and read again | Sound for a read of a few sources. But some write is always open in a fleet, and an agent that dies in mid-write would block its span until it came back. |
| A version in each sample or label | Series would no longer be stored as they were sent. |

So a write may show in part there until it is acknowledged, and to a read that began before that.
