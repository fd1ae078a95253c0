# What a controller takes for 500 teams

## Problem

With the teams' plan and 12 engines, controllers reached 3.7 GiB each and stopped answering. They must take under 1 GiB.
The trial blamed their assessing every summary at each report, and its patch rested those loops.

A real cluster of that size did not fit beside the controllers, so `test/fleet/controllers` runs three real ones under 12 scripted engines and 160 scripted aggregators.
With 500 owners it brought all three to between 3.4 and 3.8 GiB before the plan had 7,000 summaries.

## The wrong guess

**The assessments were not the memory.** Two of those three controllers did not lead, and assessed nothing. Heap profiles showed four other causes, each of which grows with the nodes:

- When a generation was staged, every node's poll fetched and decoded its record. One result was kept.
- Each node that fetched a plan had it encoded afresh.
- The calls that measure and prepare a plan each had their own copy of the request.
- Thirty replies of a measurement were read and decoded at once.

## What each change gains

Each row is one run, and adds one change to the row above. They had four cores of a busy machine, and did not alternate. The figures are the largest controller's peak resident memory,
and the processor time of all three. The plan had 7,829 summaries. Peaks move by some hundreds of MiB with the timing of collections, so only large steps mean anything.

An install and a rebuild (`--owners 0 --build 6s`):

| | Peak, MiB | Core-seconds of the install, and of the rebuild |
|---|---|---|
| Before | Over 6,766. The run was stopped in the rebuild, for want of memory. | 78 |
| Each report is read once | 2,616 | 89, 77 |
| Each record is decoded once | 2,092 | 76, 69 |
| A plan is encoded once for all nodes | 2,316 | 65, 66 |
| One encoding for the calls that measure and prepare | 2,675 | 48, 47 |

The first step is chance and not that change: the race to decode a record varies widely, and the run below had 2,758 MiB with none of them.

An install, eight owners' edits with their fold, and a rebuild (the defaults):

| | Peak, MiB | Core-seconds of each | Core-seconds in 20 s of rest |
|---|---|---|---|
| Before | 2,758 | 85, 95, 93 | 5.1 |
| The four above, and retired generations kept only as bytes | 2,680. The two that do not lead: 407 and 293. | 54, 59, 54 | |
| Large replies take turns | 1,105 | 53, 62, 56 | 2.6 |
| Garbage is held to 192 MiB, or a quarter of the heap | 915 | 58, 4, 69 | 3.5 |

The last row also has the planner's later changes, so it does not show that change alone. Its plan had 14,967 summaries, and the edits needed no fold.
Keeping retired generations as bytes shows no gain in so short a run. It is for the up to 12 that the catalog keeps.

`BenchmarkOneReport` has the first change alone. After one of 12 engines has reported on 17,000 summaries, an assessment takes 58 ms and 40 MB, and a verdict 0.16 ms and 4 kB.

## Options that were not taken

| Option | Why not |
|---|---|
| Rest each loop for 30 times what it took, as the trial did | It delays a rollout by up to 5 s, and leaves the memory. |
| Engines report only what has changed | All reports together name each copy once, however many engines there are. Reading them is now cheap, and differences would need a handshake through the controllers that relay. |
| Measure fewer aggregators at once | They spend seconds each, so an install would take many times as long. Only their replies need take turns. |

## What is left

The margin is small, and about 450 MiB of the peak is live while the leader plans. The scripted sizes have ten groups each, so real replies are larger.
A status still assesses every summary, and lists each.
