# A slow generation blocked its own rollback (5.8, partly fixed)

Models testing the tiers and overload found it, with rollback-waits-for-the-unwanted-build.py and slow-rollout-blocks-rollback.py.

**Cause.** Engines have room for two generations of a plan. A partial one and its outgoing predecessor take both, so the rollback's
was not built until the unwanted one was complete.

**Fix.** If a generation is staged, and nothing that the partial one adds is wanted, the partial one is retired and its predecessor
is active again. Dropping the predecessor instead would have sent fine graphs of the wanted queries to raw.

The first fix went by the queries' digests alone. A model testing it showed that a longer `history` then took a query off summaries
until the next generation was built. So a generation also stays if its successor adds a summary of a metric that it adds.

**Tests.** `TestARollbackDoesNotWaitForThePartialGenerationThatItUndoes`, `TestAnEditOfAQueryLeavesThePartialGenerationThatServesIt`.

**Cost.** The active generation's number goes back until the staged one is built.

**Still open.** Another owner's edit waits behind a slow build that is wanted: `TestASlowEditHoldsUpNoOtherOwner`.
Moving the slow edit to a fold was considered and not built. On a large fleet every edit is slow, so any two at once would rebuild
the whole plan. A fix needs a small plan for each owner, or summaries that become active one by one.

A second small plan was weighed later, and not built. Two slow edits would block the rest as before, and `terrace wait` waits for all owners' installs anyway.
It would also change the digest of the rollout in each record, which nodes of 0.4.0 compare with their own.
