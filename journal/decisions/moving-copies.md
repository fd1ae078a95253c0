# Moving copies without a new generation

## The problem

A plan named the engines of each summary, and a plan never changes. So an engine that joined, drained or stayed down for five minutes
caused a new generation. Every summary was then built again from the agents, on every engine, though nearly all were staying where they were.
The new generation had to fit beside the old one on fewer engines, so one of three engines under a full plan could not be drained.

Panes do not depend on who holds them. Two things were needed: a record of the holders that can change, and a way to get panes from another holder.

## Choices

The options that were not chosen were argued against, and not built, unless a commit or a figure is given.

| Question | Option | Why, or why not |
|---|---|---|
| The record | Every generation's holders in the catalog, from its start | Needs a conversion, and engines of the last release would ignore it. |
| | **The plan names the first holders, and the catalog has a placement from the first move** | An older catalog is already valid. The head, which every enrolment rewrites, does not grow until something moves. |
| Who goes where | Rendezvous hashing | Needs no record, but knows nothing of sizes or machines. |
| | **Keep what is there, fill the gaps largest first, and level only towards empty engines** | The planner calls the same code with no holders, so admission and moves cannot disagree about room. |
| Surviving a loss | Admit to the room of one engine fewer | Gives up a third of three engines for good. |
| | **After a loss, a plan may take the share that is kept for the next generation** | That share is idle outside rollouts, and is enough for three or more like engines. Admission still tries each loss, since engines may differ. The price is that the next install may be rejected, which status says. |
| What is copied | The source's files | All summaries share files, and a file says nothing of which cursors its panes reflect. |
| | **Blocks, as one more pull** | The ledger's flights already record the writes that overtake a pull. |
| When the source may send | After a round that began later than the request | Not enough. The receiver's cursor may have a marker that a stand-in read and its agent has yet to publish. |
| | **Once its cursors have reached the receiver's** | Cursors of 40,000 agents are about a megabyte, so they go once for each pass. The chunks then name the source's process, since the next process may start from an older disk. |
| Half a write | Send each pane's landing along | More on the wire, and two clocks to reconcile. |
| | **Send only panes that a round has found untouched, a bundle's in one reply** | They all reflect the same writes, so the reply counts as one pull. |
| Pace | See below | |

## Measured

    go run ./test/compare run links --no-peers --loads calm,moves --rounds 1 --hosts 64 --seed 2711 --engine-flags 'history-rate: 24MiB'

One machine, with everything on 8 cores that other work shared: the load average was 35 to 230, on 32 cores. Four engines behind links of 500 Mbit/s,
64 thin hosts, 24.5 hours of the 50 panels, and 50 queries a second. Each figure is one run. The checker found no wrong or refused answer in any.
The three paces are commit b30e7bd, which copied at `--history-rate`.

| Seconds, and p99 of the queries meanwhile in ms | 786a945 | Copying at 24 MiB/s | At 50 MiB/s | With no limit |
|---|---|---|---|---|
| One of four is drained | 101, 112 | 12.8, 26 | 7.9, 63 | 8.2, 42 |
| One of three is drained | 97, 182 | 13.6, 41 | 8.5, 70 | 8.2, 40 |
| One of two loses its disk | 44, 1,428 | 27.2, 250 | 15.8, 99 | 12.1, 196 |
| A third joins | 112, 155 | 31.6, 182 | 16.7, 56 | 13.1, 50 |
| Nothing changes | p99 108 | p99 39 | | |

| Over the three changes of membership | 786a945 | At 50 MiB/s |
|---|---|---|
| Processor seconds of all agents, with their steady work | 251 | 4.3 |
| MB into all engines | 5,255 | 906 |

The percentiles rest on 390 to 5,700 queries, and the machine's load moved them more than the pace did: the slowest pace has two of the worst.
So the times chose the pace, and caution chose to have one. 5caacbe copies at four fifths of the link, which gives up a quarter of the speed at most.
The release did drain one of three here, since this plan is small. `TestAFullPlanSurvivesOneOfThreeEngines` has the full one.
Its empty disk was quick, with little work for agents, most likely because a fleet this small fits the aggregators' caches.

[An earlier comparison](../measurements/figures-of-earlier-comparisons.md#moving-copies) has 250 hosts, where a day is 1.6 GB. There the empty engine took 50 s, of which 32 are the bytes at that pace.
The rest has not been broken down. It includes the restart, a round before the copy and one after, and four engines that share four busy cores.

## What went wrong

- **The first drain copied twice what it had to:** 489 MB, against 245 since d62f618. Moves had the doubled room, so more summaries counted as small enough to be everywhere.
  Now only an engine that joins gets further copies.
- **A finished copy was not yet usable.** Panes of different chunks may be joined only after a round has confirmed them. The holder called itself ready before that,
  and a query of two bundles went to raw while the other holder could have answered. One query in 1,416 read raw during a join, and a story then reproduced this cause. The first fix counted rounds, and failed in
  simulated time, where the round begins in the millisecond of the landing. 1b89668 compares the times. One query in 1,341 still went to raw in a later run, during a restart. Its cause is not known.
- **The first story of a source that restarts passed with its bug planted.** It held the source's reply over the crash, and the copy seems never to have gone on. It now delays the next call.

## Planted bugs

| Bug | Caught by |
|---|---|
| The source sends before it has reached the cursors | `TestACopyWaitsForItsSourceToHearOfARepair`, and the seeds of `TestEnginesComeAndGoUnderLateWrites` |
| A chunk lands as fresh, though a repair overtook it | `TestARepairOvertakesACopy` |
| The copy goes on after the source has restarted on an old disk | `TestASourceRestartsFromAnOldDiskInMidCopy` |
| The old holder lets go at once | `TestAnOldHolderStaysUntilTheNewOneIsReady` |

## Left

- A staged generation is never copied. A holder that joins during a rollout builds its share from the agents.
- Engines are balanced by what the plan predicted, and not by what they hold. One hot partition does not move anything.
- A lowered `--memory` moves nothing either. Status warns if the plan would no longer be admitted.
- The pace limits each receiver. A source that several copy from at once can fill its own link.
