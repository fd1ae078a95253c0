# What a host still costs, and what stands in the way

**No target of cost is met.** This entry has each beside its floor. The changes' own gains are in the entries on [calls](one-call-for-all-classes.md), [memory](room-for-garbage.md) and [takeovers](a-refused-port-halves-the-wait.md).
*ms* is processor time for a host and minute, and 1.5 is one core at 40,000 hosts. The floors are from an earlier study of profiles: the agent's is a measured lean process, and the servers' are argued.

## All changes together

87c5c562 and 692f0ff2 ran side by side with 100 full hosts each, the 50 panels and mutual TLS, on two cores of a busy machine. These are three windows of 80 s. The second build has others' changes too.

| | Before, ms | After | Floor | Before, MiB | After |
|---|---|---|---|---|---|
| Agent | 63, 74, 69 | 57, 68, 62 | 13 | 15 to 16 | 15 to 16 |
| Aggregator | 23, 25, 26 | 19, 18, 23 | 3 | 327 to 334 | 150 to 165 |
| Raw node | 20, 20, 21 | 17, 17, 17 | 8 | 109 to 124 | 116 to 138 |
| Two engines | 12, 11, 11 | 12, 12, 10 | | 84 each | 75 to 85 |

A raw node that small gets 64 MiB for garbage, which is more than before. Its gain begins at a few hundred hosts. Nothing was changed in engines, whose cost does not follow the hosts.

**[The comparison](../measurements/comparison-of-0.5.md#what-a-host-costs) confirms the times, and not the memory.** With three runs of each build, though not in turn with each other, it has these:

| 100 hosts | 87c5c562 | 3992762c | The peer beside 3992762c |
|---|---|---|---|
| Agent, ms | 57 to 64 | 51 to 56 | 65 to 74 |
| Raw node | 29 to 33 | 23 to 27 | 28 to 32, for all servers |
| Aggregator | 20 to 25 | 16 to 19 | |
| Its MiB | 442 to 551 | 424 to 502 | |

It measures from 30 s after half an hour of history has been built, and the runs above had two minutes of history and then three at rest. So its peak may be the rollout's, but that was not checked.
Against 0.4.1, which ran in turn with it, the times are about the same.

## The targets

The figures of 87c5c562 are of `test/fleet/compare`, three runs each on an idle machine.

| Target | At 87c5c562 | Since | What stands in the way |
|---|---|---|---|
| An agent takes half of vmagent | 57 to 64 ms, against 63 to 73 | 9% less, which is 0.7 to 0.8 of vmagent | With no plan an agent took 25 ms, and with one 66, in two runs in turn. So the plan would have to cost about 10, and evaluating alone costs about 15. |
| The same with a day of history | 82 to 84, against 64 to 91 | 74 to 89, against 68 to 76 | The same, and remaking the memos, which [reads the whole day](rows-and-sheets.md#what-is-left) |
| Raw node, aggregator and engine take no more than VictoriaMetrics' 30 to 40 ms, at 1,000 hosts | Raw node 29 to 33, and aggregator 20 to 25 | 15% and 21% less | **Not run at 1,000 hosts.** With 500 hosts on ten agents, a raw node took 10 ms, so half of its cost at 100 hosts is calls and idle work. An aggregator's 18 to 23 come on top. |
| Scraping costs no more than vmagent | 276 to 409 ms for 15,000 series | Unchanged | Prometheus's own loop is [half of vmagent's whole time](rows-and-sheets.md#what-is-left). |
| `links`: a fifth of recording rules' p99, so 49 to 57 ms | 64 to 91 ms | Not worked on: 62 to 85 ms, against 214 to 345 | Not profiled in this round. [The slowest are wide graphs](wide-graphs.md). |
| `incident`: held-out queries 2.5 times as fast as VictoriaMetrics | 0.87 to 1.05 times, with 100 hosts on two cores | Not worked on | **It has regressed:** 0.4.1 had 1.00 to 1.28 in the same runs. That is not traced. On eight cores a later commit had 1.55 to 1.97, for 1.79 to 2.03. |
| The fleet's servers take 25 cores | 38 at 0.4.1 | About 31, by scaling each role | Aggregators would be 18 of those. See below. |
| They take 150 GiB | 306 at 0.4.1 | Not measured. At best 170, by scaling. | Only memory at rest fell. A hundred hosts show little of an aggregator's merges for its region, or of a raw node's cuts. |
| Acknowledgements take 1 s at p99 | 1.7 s at 0.4.1 | No gain | See item 5. |

An aggregator's profile is now flat. Merging is 21%, the scheduler 14%, HTTP/2 to agents 11%, the collector 7%, decoding 6%, and packing replies 6%. No one of those closes a gap of six times.

## Item 2: few and cheap calls

An agent's calls fell from about 35 a minute to 18, which saved 11% of it, 12% of an aggregator and 13% of a raw node. The floor is one call for each grid time and one for each write, which is 11.
The rest are calls for progress. Dropping those was tried before: it gained nothing that showed, and could hide a partly late host for a minute. **No framed stream was built or timed.**

## Item 3: live panes by rows

**Not built.** Evaluating is 18 to 23% of an agent, so 12 to 16 ms against a floor of 1.7. Decoding a write is 8% and adding it to the copy 9%, so 11 ms against 2.6.
With both at their floors an agent would take about 40 ms, which is still over half of vmagent. The rest is calls, waking up and the collector. So the target needs this item and a cheaper transport together.
[Sheets](rows-and-sheets.md) already share a scrape's times among its series. What remains is flat: within evaluating, no function has over 2% of the agent to itself.

## Item 4: bytes, and not pointers

**Not built as bytes.** Aggregators no longer keep the panes that were most of their pointers, which halved them at rest. Raw nodes' room for garbage went from all of the heap to a quarter.
An aggregator with a quarter would be a third smaller again. Before the other changes, even a half cost it 40% more time, and that was not measured again.

## Item 5: the slowest requests

A killed raw node's wait is halved. **Wide graphs were not worked on.**

The floor of an acknowledgement is a wait for the next segment, a write and a read of the bucket. With 40 ms added to each write, 200 hosts had 115 ms at the median and 179 at p99.
The fleet had 135 ms and 1.7 s. Its machines had 114 agents on each core, so that density was tried alone: 114 agents and their senders on one core, the servers on another, and a folder in memory.

| Run in turn | Median | p99 of each 15 s, about 140 writes |
|---|---|---|
| No plan | 5 ms | 9 to 75 ms |
| The 50 panels, at 87c5c562 | 6 ms | 19 to 763 ms, and 282 in the middle |
| The same at 692f0ff2 | 6 ms | 128 to 991 ms, and 355 in the middle |

**So up to a second of the fleet's tail can come from agents that share cores.** All of them evaluate at the same moment of a round, and a write waits among them. A host with its own agent would not see that.
The third row is no better, and may be worse. One run cannot tell. The other part of the fleet's tail is not traced. A log writes one segment at a time, and tries again only after 2 s, so one slow write holds up all its hosts.
A second copy after a shorter wait was not built: if the cause is the bucket's index, which saturated first on the fleet, it would add to the load.

## Item 6: the bucket's bill

[The manual](../../docs/reference/store.md#requests-to-a-bucket) now has it. **An idle log is no cheaper.** Sixteen cost $375 a month in one run of 70 s, and one $80, by subtracting two runs.

| 16 idle logs and the catalog | A second | A month | Why |
|---|---|---|---|
| Writes | 17 | $228 | An owner that is called beats each second, and engines ask for each head more often than that. |
| Reads | 115 | $121 | Each head looks at the fence: the next claim, its copy, the store's object, and once a second its own claim. |
| Listings | 2 | $26 | |

The floor is one read for each head, about $30.

| Option | Saves | Why it was not built |
|---|---|---|
| Beat every 2 or 3 s while idle | $115 to $150 | A takeover may now come after 5 s, so a healthy owner would have one or two beats to show. |
| Beat only while a watcher has left a mark in the bucket | About $210 | It needs a new kind of object, and an owner would be deposed by a watcher that leaves none. This is the one to build. |
| Read the store's object once for all of a node's logs | $30 | A look must begin after its call, so logs would wait for each other. |

Busy logs cost their ten segments a second. Half as many would add 50 ms to the median acknowledgement.

## Not done

No other feature was timed, and an import still takes half a second for each day that it spans.
