**Replaced.** This entry is about a mechanism that is gone. Its subject: markers, claims and direct writes.

# An emptied agent did not copy back a source that it shared

**Found by** the history checker, with seed 60173 on Cortex.

**How it showed.** A host had just moved to a second agent, whose disk was then emptied. That agent reported `sources_refilling` 0, and Cortex lost power.
The scrape of 8 s before the wipe, 197 samples, was lost for good. Answers had the lasting warning.

**Cause.** Only holdings were refilled, and an agent has one only for a source that it owns. The first agent's claim lasts 15 minutes after a move, so nobody owned that host.
The store had the only copy of what the second had written, and nothing said so. A released source went the same way, and so did any source of an idle agent in a cluster with no plan.

**Fix.** An agent that finds samples missing records their times as a debt, for every source that it has claimed. A holding's refill pays it, and for the other sources the keeper makes a spare copy.
The gauge counts both, and a receipt is short exactly while a debt is unpaid, or if it was paid from the hole.

A holding with no epoch was not chosen. Checks for conflicts, counts and panes all take a holding for a complete copy.

**A source that the store withholds.** With certificates, the store answers 403 for a source whose claim the catalog has dropped. One read covers up to 100 sources, and the newest gap goes first,
so that source held up every refill. It was a lead from reading, and spare copies would have met it often. The read is now halved until that source is alone, and it is set aside for 10 minutes.

**Tests.** `TestAnAgentThatLostItsDiskCopiesBackWhatItDoesNotOwn`, `TestSpareCopiesKeepToTheDiskBudgetAndThenSignShort` and `TestASourceThatTheStoreWithholdsHoldsUpNoOtherRefill` in `internal/role/agent`.
The history checker has a new fault, "after the refill of a host's second agent". With seed 60173 on Cortex it passed twice, and none of 548,253 samples was lost.
Without the fix it lost 197 again.

**Cost.** A spare copy has the other writers' samples too, since nothing in the store says who wrote which. It is bounded by `--disk` and by half of the room for series.
A source that no write claims waits 30 s for its copy.

**What remains.** Until the refill ends, the store has the only copy. A loss then is warned of.
