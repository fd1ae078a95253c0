# Rulers wait for a round

## The problem

A ruler stores its answers for good, and reads no `as_of`. [The first fix](../bugs/answers/bug-ruler-missed-acknowledged-samples.md) guessed the ruler's delay from how far back it asked,
and made the panes reflect the writes of that delay, up to 29 s. A write that was acknowledged later, and before the request, could still be missing from the recorded point.
In the runs below, 99% of a ruler's answers had an `as_of` before their request.

## Options

| Option | Outcome |
|---|---|
| Guess longer delays too | Not built. The guess had been patched once already, and no delay covers a write that comes just before the request. |
| Answer rulers from raw | Not built. Fleet-wide rules are past the limits of raw at 40,000 hosts. |
| Let the rules of a group share the first one's round | Not built. The later rules' `as_of` would be before their requests, and an engine cannot tell groups apart. |
| Wait for a round that begins after the request | Chosen |

A request names the moment after which the round must begin, so all that are waiting share one. After 25 s without a round, requests go to raw at once.
Otherwise each rule of a group would wait 12 s in vain.

## How often such rounds begin

A group's rules run one after another, so each needs a round of its own. A script sent rules as vmalert does, every 15 s for a minute, beside live writes.
The cluster had 2 aggregators and 3 engines, on a 32-core AMD EPYC with a load of 28 to 62 from other work. Each row is one run, and all answers came from summaries.

| Agents | Rules | Rounds | Evaluated | `as_of` too early | Median, ms | Longest group, s | Agents' + aggregators' processor, s |
|---|---|---|---|---|---|---|---|
| 10 | 1 group of 100 | The guessed delay (8b12857) | 400 of 400 | 398 | 1 | 0.2 | 0.35 + 0.25 |
| | | One in 500 ms, after a burst of 30 | **155** | 0 | 499 | **34** | 0.83 + 0.85 |
| | | By the size of the shards | 400 | 0 | 50 | 5.0 | 1.7 + 2.0 |
| 10 | 6 groups of 40 | The guessed delay | 960 of 960 | 956 | 1 | 0.1 | 0.38 + 0.27 |
| | | One in 500 ms, after a burst of 30 | **722** | 0 | 499 | **19** | 0.96 + 1.3 |
| | | By the size of the shards | 960 | 0 | 50 | 2.0 | 3.6 + 4.6 |
| 100 | 6 groups of 40 | The guessed delay | 960 of 960 | 952 | 1 | 0.2 | 4.6 + 0.62 |
| | | By the size of the shards | 958, when the minute ended | 0 | 54 | 3.3 | 33 + 20 |

The fixed rate was the first design. The guess was that a burst would cover a group. It is soon used up, groups then outlast their interval, and a ruler skips evaluations.
That trades a rare wrong point for many missing ones.

The second design spaced rounds by four times their own length. In the simulation, where a message takes 10 ms, 100 rules took 31 s, against 33 s at the fixed rate.
A round's length is mostly distance, which costs no processor.

What a round costs is about 0.3 ms on each agent, and 0.2 to 0.4 ms for each agent on its aggregator. So the period is 2 ms for each agent of the largest shard, and at least 50 ms.
The simulation's 100 rules then took 10 s, and 22 s through an engine that lacks the summary. 2,000 requests in 10 s shared 126 rounds.
Rounds begin at multiples of the period, so that an aggregator can serve several engines' with one. That gain has not been measured.

## What it costs

With 16 rules a second, an agent of the 100 took 0.55% of a core, where it took 0.08%. With full shards of 125 agents a rule should take at least 250 ms, so a group of over 60 rules
at 15 s needs vmalert's `concurrency`. Nothing was run at that size. Both costs come from asking every agent what has changed, and go once a round can ask the store.

## An older bug that frequent rounds made common

A repair that lands in the middle of a round cannot be joined with panes of other times until the next round. An instant query waited for that only if its very newest pane was such a one.
If that pane was not yet sealed, the query went to raw. Shifting the start of `TestALateHostLeavesOffsetsOnSummaries` in steps of 7 ms made it fail 14 times of 50 on 8b12857.
With a ruler beside the late host, 8 runs of 8 failed. The query now waits if a round could confirm any time within `max_lag`, and none of those runs fails.

## `source=summary`

That parameter used to exempt a ruler, which then got an earlier pane under that pane's timestamp. Once [results carried the time asked for](rounding-only-for-drawing.md#the-timestamp-of-an-instant),
it would have stored that value under the wrong time. So such a ruler now waits like any other, and gets a 503 where they get raw.
