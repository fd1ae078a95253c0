# A lost host is read a few times, and no round waits for that (30.4)

## The problem

On the whole fleet, a region of 10,000 hosts was cut off for three minutes. Rounds stood for 100 s, and graphs were 253 s behind.
The lost hosts' samples are still in every window, so other regions' aggregators must read them from the store. But those samples no longer change,
and the least work is one read of each host for each class of windows.

`lost-region-stops-all-rounds.py` shows it on one machine: 250 of 310 hosts are cut off, and the raw node and the aggregators have half a core each.
There it was the live panes that stood still, and not the rounds. The simulation then showed the other half. With every read of the store held,
`as_of` stopped, with "cannot read the raw store".

Core-milliseconds for one host, in a benchmark:

| Read | Raw node | Aggregator |
|---|---|---|
| Census | 13 | 13 |
| Short windows | 19 | 16 |
| Hour's windows | 44 | 32 |
| Day's windows, 65 minutes stored | 39 | 33 |
| The same, a day in the log's tail | 780 | 400 |

So in the script the newest short pane needs 10 s, and everything once needs 60 s. Order matters even without repeats.

## The causes, and what ends each

| Cause | Change |
|---|---|
| After a slow stand-in, each round made a read of its own, and failed if that took 10 s. It queued behind the stand-ins. | The probe runs beside the round, which only reports it. The shard moves only to an aggregator that proves in a trial that it can read. |
| A substitute's first round waits 2.75 s for agents, and an engine's patience was 3 s. A call that was hedged and then failed started one more. | An aggregator that is new to a shard gets 10 s, and one that serves it 0.1 s more for each silent agent. Only the newest call's failure starts another. |
| Engines failed over by a hash, and the controller then evened the shards out. | The last entries of a region's lists are even beforehand, and stay while it is down. |
| Each aggregator that was tried read all lost hosts for its census, as urgent work. | They count by their headers. Only an aggregator whose stamp an engine has taken reads them, as a repair. |
| Long windows shared the store with short ones. | They are read as repairs, one at a time on an aggregator while short ones are. |
| Long windows were read again every two minutes, and for each repair, until a forecast began after 15. | The first stand-in makes the [forecast](forecasts-of-gone-hosts.md). It reaches 20 minutes ahead and at least 10 back, and serves repairs. |
| Panes were pulled before the agents counted as silent, so that read was not kept. A look-ahead could be as short as one pane. | Agents that leave the first census unanswered get a look-ahead, of at least 90 s. |

## Measured

The script's scene, one run to a row. Other work ran on the machine's other cores.

| Build | Late probes of 150 | Worst pane | Stalest summary | Hosts taken up | Stand-ins |
|---|---|---|---|---|---|
| Before | 66 | 96 s | 150 s, rising | 625 | 2,061 in 150 s, with no long pane landed |
| A prototype: priorities, look-ahead and a minute of patience, on 0.5.0 | 0 | 54 s | 140 s, rising | 501 | Not noted |
| These changes | 0 | 37 s | Under 93 s, and fresh from then on | 250 | 979 in 210 s |
| The same, cut for 300 s | 0 | 39 s | Under 94 s | 250 | 1,166 in 300 s |
| The unchanged script, three runs in a row | 0, 0, 0 | 45, 36, 39 s | Under 94 s | 250 | 851 to 855 in 150 s |

The raw node and the aggregators were saturated from about 15 s to 90 s into the cut, against the limit of 60 s, and were at rest after that.
After the cut of 300 s the newest pane was at most 38 s behind, and the stalest summary and an hour's graph 50 s. All were fresh 75 s after the region's return.
Of 1,361 answers none was wrong, and no sample was lost. The checker counted 11 as refused, all within the cut's first 82 s. It counts a dated answer so too.
In the three runs of the script, all 1,341 requests for drawing got an answer. Their p99 was 654 to 716 ms, against a target of 300. In the first run, the slow ones came while long windows were late.

Three of the four scripts of earlier large failures pass. The one of [emptied agents on one core](stand-ins-yield-to-fetches.md#where-it-does-not-help) fails as it did: 105 of 150 probes were fresh, and 104 before these changes.

In the simulation a lost host was read 16 times in eight minutes, and is now read 5 times, with 2 engines or 12. So the number of engines never was a cause.

The changes were not timed one by one on real processes. Each has a test that fails without it. Parts of the prototype were tried once each:

| Parts | Worst pane |
|---|---|
| Long windows as repairs | 99 s, rising |
| That, and the census as a repair | 91 s, with healthy shards moving too |
| A shorter first census, and a look-ahead for agents that miss it | 101 s, rising |
| All those, and at least 90 s ahead | 65 s, then recovered |

## Options that were rejected

| Option | Why |
|---|---|
| Read a shard's silent hosts together | Twelve together cost 39 ms each, and 38 apart. The cost is in the samples. |
| Complete a round from the logs alone | Not built. It moves `as_of` and leaves the newest pane missing, and the round's only read was the probe. |
| Damp the moves of shards | The fleet's 1,381 moves were mostly one move of 89 shards, logged by 12 engines. |
| Halve the first census's wait, as the prototype did | More sound hosts would count by their headers after an ordinary failover. Patience for the substitute costs no count. |
| Ten seconds of patience for all shards, for a minute after any failure, as the prototype did | It is a timer, and slows every other failover. Who is new to a shard, and how many agents are silent, are facts. |
| Forecasts for short windows too | Not tried. They would save two or three cheap reads, and make the first slower, for which dashboards wait. |

## A mistake on the way

Headers made a host count as behind, and that ends five minutes after its last sample. With the census last in line, a host could stay unread for longer.
It then counted as neither behind nor silent, no answer named its region, and the ruler would have taken the region for sound. A test that held those reads showed 0 hosts for 12.
Such a host now counts as silent by its headers.

## What it costs

- After a failover, a dead agent's hosts count by their headers for at least one more round. Raw answers read such hosts themselves meanwhile, on spare cores.
- If a second aggregator of a list hangs and answers pings, its shard waits 10 s, and not 3.
- An aggregator that has lost only its reads hands a shard over a round later. Engines of 0.5.0 do not hand it over.
- A host that returns within minutes has wasted 30 minutes of long panes. Each silent host has two open files.

## What is left

- By arithmetic, 10,000 hosts with a whole day cost the raw nodes 2,300 to 8,200 core-seconds, and the aggregators 4,300. Day-long windows then fall 120 to 145 s behind, once. The fleet has not been run.
- A dated answer takes about 0.7 s while the store is saturated. It was not traced.
- Repairs of short windows from before the failover read each lost host once for each strand.
- A summary that is split into parts has no forecast, and its stand-ins go with the short windows.
