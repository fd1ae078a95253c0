# An install with a time in the future ended the wait for backlogs (17.6)

In 0.5.0, [one rule for missing data](../../decisions/one-rule-for-missing-data.md) and [mends of recorded points](../../decisions/drafts-of-recorded-points.md) replaced the wait for senders that this describes.

**Found by** a model checking a record of requests under faults.

**How it showed.** A controller's clock was once a day ahead. After a later reboot, rules recorded zeros and paged falsely.

**Cause.** An engine waited only if some install was older than its start, and an owner's installs never go back in time.

**Fix.** An install in the future counts as old. The same mistake had a new group page for the past if the clock was behind, so a running engine now begins one when it learns of it.

**Test.** `TestRulesWaitForBacklogsThoughTheirInstallIsInTheFuture`, `TestANewGroupDoesNotPageForThePastThoughItsInstallIsThere`.

**Cost.** None measured.
