# A slow edit is set aside for a fold

## Problem

All owners' edits share [the small plan](small-and-large-plans.md). Its next generation waits for the one that is being built, and that serves
only once each of its summaries has its coarse steps. So one team's slow query held up every other team's edit, for as long as it took (5.8).
`TestASlowEditHoldsUpNoOtherOwner` showed it.

## Options

| Option | Why, or why not |
|---|---|
| A second small track, for an edit that finds the first busy | Two slow edits block again, and the tracks' room is already shared out. |
| Activate a generation summary by summary | An answer reads one generation, and the predecessor would have to stay for all that is not built. That is a third generation's room. |
| Abort a slow generation, and build it again with the waiting edits | It is as slow again. |
| Abort it, and put the slow edit last in the queue | On a fleet where all edits are slow, none would end. |
| Leave the slow edit to a fold | Kept. The large plan is built beside the small one, and an edit that does not fit already goes that way. A fold always ends. |

## The rule

After 30 s an edit is set aside if all of these hold:

- Some summary that it reads lacks its coarse steps. So an owner who only shares the generation is not blamed.
- Another owner's edit waits.
- At its pace so far, the generation needs longer than the last large one took to become active. Otherwise the fold would serve it later, and cost far more.
- Live panes are not late, since every build waits then.

Nothing was timed: the rule was tested on a scripted cluster only.

## Slow finer steps

An edit whose coarse steps are quick is active already, and the next generation waits for its finer steps. Setting it aside would take served graphs away.
So by the same rule the edits that wait for it go into the fold, if the large plan is idle.

With at most 128 queries in all, each edit is a fold. I guessed that one then waits for any earlier rollout, and a test showed that wrong: behind a staged generation it already went into the small plan.
It waited only behind another owner's partial one, and now goes into the small plan there too. `TestAnEditIsServedBesideAnyKindOfSlowGeneration` has the four cases, and two failed before.

## What is left

There are two tracks, so two slow builds at once, one in each, still hold up a third edit. An edit that was set aside shares its fold with all other queries.
