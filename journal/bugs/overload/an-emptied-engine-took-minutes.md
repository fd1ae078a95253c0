# An emptied engine took minutes to be ready

## How it showed

In [a rehearsal of the fleet's script](../../measurements/rehearsing-the-fleets-script.md), with 8 hosts and 1,475 summaries, the engine that was emptied was not ready over two minutes later.
It copied from the other holder at 1 to 4 MB a second, on loopback. No answer suffered. But until it ends each summary has one copy, and a rolling restart waits.

## Causes

Profiles of both engines showed four, and the work was out of all proportion to the data: the whole copy takes 26 MB on disk.

| Cause | Evidence | Fix | Test |
|---|---|---|---|
| The engine asked ten times a second for the state of every summary that it lacked, though one is reason enough to wait. Each state has a revision for each hour of history. | 56% of the serving engine's processor time, and 32% of its own | It asks about 16, and stops at the first that another has ready. | `TestACatchingUpEngineAsksAboutFewSummariesAtOnce` |
| A call copied at most an hour of one bundle. | 719 calls for a month of hourly panes | A call may take 1,440 steps, as far as the plan's reservation says that they fit. | `TestALongSmallHistoryIsCopiedInFewCalls` |
| Each call woke every lane, which then looked through its bundles under the lock. | 35% of its own | Only the end of a bundle's copy does. | None |
| Blank history, from before the first sample, was sent and saved as empty panes. A pull keeps it as one span. | Over 500 MB copied, where 59 are now | It travels as a span. | `TestBlankHistoryIsCopiedAsBlank` |

## Measured

One run each, of the steps up to `teams` and then `engine`, on 4 cores of a busy machine.

| | Copied | Ready after |
|---|---|---|
| Before | 132 MB in the first 30 s | Not in the step's 45 s. In the rehearsal, not in 130. |
| The first three fixes | 441 MB in the first 30 s | Not in 40 s |
| All four | 59 MB, which was all | 6 s |

## Wrong guesses

I blamed the calls of an hour, and widened them to a day. That moved the cost: saving each tile goes through all of a summary's unsaved panes, and took 47%.
Only then did the 26 MB on disk, beside 500 MB copied, point at the blanks. Hence also the limit of 1,440 steps.

## What is left

Most of this history was blank. A copy of a month that is full was not timed. A holding still has a revision for each hour, so a month's takes some 13 KB in every probe.
