# Owners, and a small plan beside the large one

## Problem

In a trial of 8b12857, one query added to 1,500 built all of them again, in 340 s and 1,640 processor-seconds. Each install aborted the one before,
so steady edits would never have become active. A team that installed its own file removed everyone else's. A generation may not reuse another's panes.

## The design

The catalog holds each owner's queries, and plans are derived from them by pure functions (`rules/tracks.go`). A query's *need* is a digest of all that planning reads of it.
Everything else follows from which generations have which needs:

| Question | Answer |
|---|---|
| What is in the small plan? | The wanted needs that some generation of the large one lacks |
| What does `terrace wait` wait for? | Each need has the number of the install since which it is wanted. The catalog states the least among those that are not served. A wait ends once that is past the last install before it. |
| Does the fold fit? | The sum of the shares that the large plan and each unfolded install take, since sharing summaries only lowers it. A sum that is too high still fits if its large summaries take under half, because small queries are crowded out. Only otherwise is the fold planned. |
| When is a fold due? | When edits have built as many queries as it would. With single edits on N queries that is after √(2N): 55 for 1,500, and 200 for 20,000. |

## What was weighed, and not built

| Option | Why not |
|---|---|
| Plan the fold at each install, to admit it exactly | 20,000 queries take 20 to 40 s, so 500 owners would take hours |
| A generation for each owner | No summary is shared between teams, and half of their panels are on shared metrics |
| Send edits as changes to one plan | That reuses panes |
| A mark on each owner for what is pending | One owner who edits faster than builds end would never clear it, and no wait would return |
| `auto` as one more owner in the small plan | Each edit would build its queries too, a fold would let them crowd out installed ones, and a wait would wait for them. A third track is the same code. |
| Room for the small plan on top of the large one's | An aggregator's cache and an engine's caches already have what two generations leave |
| Abort a small generation that is slow, for the sake of those behind it | On a fleet where all are slow, none would end. So a dear edit still delays other edits. |

## Wrong guesses

- **Edits went into the small plan from 32 queries on.** The history checker's dashboard has 75, so each of its "rollouts" would have built four queries, and passed. The threshold is now 128, which is also where the large plan begins to leave room.
- **Admission planned what the large plan did not *serve*.** During a first rollout that is everything, so removing one query of 19,709 measured them all. It now plans what the newest generation lacks.
- **A query can go to whichever plan has a summary for it.** A plan lists only the targets that are not the default, so another team's loose sketch would answer a query that wants 1%. So would the old summary of a query whose target was just tightened. The tightest target that any plan states now holds in all.
- **S2 is a drop-in for Snappy.** It took the record of 15,239 summaries from 6.4 MiB to 5.1, but its runs pass the reader's bound on expansion. A committed record that cannot be read stops every controller. A test had that case. Such a block now falls back to Snappy.
- The first planted bug of "each install aborts the last" was not caught: builds ended between two edits. The story now makes them slower than the edits.

## Measured

[The figures](../measurements/figures-of-the-features.md#edits-of-a-large-plan) have the setting. The machine had a load of 140 to 380, and each figure is from one run. No other design was timed.

| | Seconds | Processor-seconds | Of a whole build |
|---|---|---|---|
| 1,500 queries | 211 | 941 | |
| The first 6 edits | 2.0 to 3.9 | 6.5 each | 0.7% |
| Edits 55 to 58 | 9.4 to 10.0 | 43.5 each | 4.6% |
| A fold, with 10 edits 10 s apart | 183; each edit 11 to 34 | 1,562 in all | |

The small plan was filled to 54 by one install, and the fold was forced. By these figures a whole cycle of some 70 edits costs about 45 processor-seconds an edit, or 5%. That was not run.
The small plan's pulls have the priority of repairs. With that of history they would queue with the fold's, and its finer steps would come last. That was not timed apart.

500 owners of 40 panels installed in 76 s: a median of 0.11 s at first and 0.17 s at the end. Folds ran meanwhile, the last of them for 2,560, 4,880, 8,400, 13,120, 19,080 and 20,000 queries.
The cluster had one series, so this says nothing of measuring or building at that size.

## The controller's memory

989 MiB had been measured where 640 were charged. That was the process, with its garbage. `BenchmarkPlanningMemory` gives what is live:

| Teams | Live, MiB | Charged before |
|---|---|---|
| 5 | 8 | 7 |
| 50 | 59 | 54 |
| 500 | 388 | 506 |

So the charge for a form rose from 12 KiB to 16. Two larger things were not charged at all. One was every plan that the controller makes by itself, which now includes each fold.
The other was the calls to aggregators: 39,000 candidates at about 750 bytes, to 160 at once, would be over 4 GiB. That is worked out, and not measured. They now go in waves of about 1.1 GiB.

## A lost plan that came back late

Engines kept "the lost plan, or else the newest". An engine that was away offered its old plan after a user had installed a newer one. That became the lost plan, every engine kept it in place of the newer,
and a second restore lost the newer for good. Engines now keep each owner's last and lost install. An offer counts only if the owner has installed nothing since the gap, and it is later than all that the catalog has.
