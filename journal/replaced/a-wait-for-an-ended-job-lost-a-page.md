# A wait for an ended job lost a page (20.17)

Replaced in 0.5.0 by [one rule for missing data](../decisions/one-rule-for-missing-data.md), and by [mends of recorded points](../decisions/drafts-of-recorded-points.md).

**Found by** a model testing the fixes to rules. The fix of 15.1 caused it.

**How it showed.** An engine restarted just after a pushing job had ended. In 4 of 5 runs, an alert that read the job's metric missed an incident of 90 s.

**Cause.** An ended job looks like a slow sender, so the alert could not even become pending for 2 minutes. A recording rule that an alert read left those times out for good.

**Fix.** Both kinds of rule keep the times that they put off, in the note that outlives an engine. After the wait, a recording rule adds the series that it left out.
An alerting rule reviews the times, and fires what it has missed (review.go). It fires for as long as it would have, since Alertmanager drops an alert that ends within its `group_wait`.

**Tried or set aside.** To let alerts become pending in the wait is smaller, but does nothing for one that reads a recorded sum. It was not built.
A sender that was down with the engine has no backlog, and a review would page for its silence. So a rule gives its times up if many of its series have a hole across the break.

**Test.** `TestAWaitForAnEndedJobLosesNoPageAndNoPoint`, `TestAPageThatWaitedFiresForAsLongAsItWouldHave`. `TestASenderThatWasDownWithTheEngineCausesNoPage` guards the other side.

**Cost.** The page is still late, by 75 s in two real runs. In a group slower than a minute it comes with the first evaluation after the wait.
Each time that waited costs one more query, and for a recording rule one more write.

**A bug in the fix.** A model testing it edited a rule during the wait, and the review paged for times before the edit. An edit of `expr` or `for` now gives those times up.
An engine that takes a group over cannot tell what the last install changed, so it gives up all times before that. `TestAnEditInAWaitPagesForNoEarlierTime` shows this.
