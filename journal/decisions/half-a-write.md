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

The promise is for one value, which now [includes offsets and parts](../bugs/answers/bug-half-a-write-in-one-value.md). Publishing a repair of a 24-hour window in one step would hold a second copy of the day.
