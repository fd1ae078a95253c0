# Six large failures

[The method](../../test/faults/README.md#large-failures) is `test/faults/outages`. Each row is one run, with seed 1, on four cores of a machine that had other work.
Compilers and tests ran beside several, at idle priority. The bucket's outage shared its cores with a run of the small form for a minute.
At rest the raw nodes and aggregators used 0.15 to 0.28 of their core, which is less than the third that the targets name.

The targets are no refusal, a p99 under 300 ms, five-minute windows fresh within 60 s of the backlog's end, and pages when the manual says.

| Scenario | Build | Refused | p99, and in the worst 15 s | Dated | Short windows: most lag, and fresh after the backlog | Pages | Values compared |
|---|---|---|---|---|---|---|---|
| `emptied` | 8293080b | 0 of 11,709 | 2,001 and 3,964 ms | 8,377 | 208 s, 213 s | None | 1,290 |
| `emptied` | [Stand-ins yield](../decisions/stand-ins-yield-to-fetches.md) | 0 of 6,155 | 112 and 726 ms | 269 | 55 s, at once | None | 752 |
| `cut` | With only the first form of that | 0 of 11,905 | **457** and 1,063 ms | 0 | 41 s, at once | 67 s | 1,307 |
| `cut`, with `-rollout` | Panels wait 100 ms | 0 of 11,852 | 276 and 644 ms | 102 | 61 s, at once | 69 s | 1,336 |
| `region` | Stand-ins yield | 0 of 11,942 | 294 and 940 ms | 0 | 55 s, at once | 70 s, and the fleet's alert at 141 s | 1,311 |
| `servers` | Stand-ins yield | 0 of 4,463 | 20 and 23 ms | 0 | 21 s, at once | None | 574 |
| `bucket` | Stand-ins yield | 0 of 11,900 | 43 and 735 ms | 7,097 | 211 s, 4 s | 60 s | 1,307 |
| `deploy` | Panels wait 100 ms | 0 of 8,875 | 33 and 104 ms | 0 | 22 s, at once | None | 1,014 |

Every answer's timing and claims were judged. None was wrong, and a survey of three series of each host found every sample.
Comparing all values would take an estimated 3 minutes more for each run. The small form compared all 445 of its own.

## Panels waited to count late hosts

With a region lost, all 20 sampled requests over 300 ms were filtered on a service or a region, and many took just 500 or 1,000 ms. An engine asks the store which late hosts have
a selector's series, and gave it 500 ms for each selector. The store was busy with stand-ins, but panes were not yet late, so the engine still asked.
A request for drawing now waits 100 ms in all. The other option was to go on asking in the background. It keeps more answers exact, but adds work just when the store has none to spare.

`cut` without a rollout, and `region`, were not run again after this.

## What is slow now

- **A lost region's first minute.** 50 hosts brought 435 stand-ins, where three for each would do. Engines moved its shards at different moments, and two shards moved twice.
  Long and short windows read at the same priority. With a day of history, short windows would probably pass 60 s.
- **The second in which panes become late or fresh.** A few requests then try the store, and take 600 to 1,000 ms.

## The combined run, rehearsed

It ran once with 48 thinned hosts, a day of history and 24 queries a second, on four cores that simulations shared. It took 30 minutes. The build had forecasts and the order of refills, and none of the later changes.
The values of all 36,319 answers were compared, in 56 s, and none was wrong.

| Outage, of 10 minutes and during a rollout | Refused | p99 | Short windows are fresh after the backlog | Pages |
|---|---|---|---|---|
| The bucket | **959 of 19,720** | **2,522 ms** | 13 s | 59 s |
| A region is cut off | 0 of 15,999 | 89 ms | At once | 85 s, and the fleet's alert at 149 s |

**That misses the target of no refusal.** The refusals began when the outage was five minutes old, and all 20 that were printed were graphs of five minutes. Such a graph then has no step with a pane,
and a dated answer is never made empty. Each also waited 2.5 s for the silent store, which made the p99. They are now refused at once, and the run counts them apart. It was not run again.

## The four scripts

Each row has every run that ended, in order, on successive builds. Tests or a whole CI shared the machine in all of them, and compilers or tests shared the four cores in most.

| Script | Runs |
|---|---|
| The bucket's outage blinds on-call | Passed twice, with a median of 0.02 s |
| A cut-off region passes for a fall in traffic | Passed twice |
| Dashboards keep summaries down | Passed twice, with 30 of 30 probes fresh |
| Emptied agents, which needs 135 fresh probes of 150 | **Failed five times.** 69 before the order of refills. 108 and 111 with it. 111 and 87 with the wait below. One was profiled, and two logged every read. |

So none has passed three times running. [What holds emptied agents up](../decisions/stand-ins-yield-to-fetches.md#a-busy-agent-fetched-its-own-writes) is their one shared core.

## Not run

The combined run at its full size, or with over 255 nodes. A full scenario with every value compared. Any scenario more than once on one build.
