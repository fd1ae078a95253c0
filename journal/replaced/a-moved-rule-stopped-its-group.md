# A rule that moved stopped its new group (11.2)

Replaced in 0.5.0 by versions of rules in the catalog, and by [mends of recorded points](../decisions/drafts-of-recorded-points.md).

**Found by** a model testing the rebuilt ruler.

**How it showed.** A recording rule moved into a group with `query_offset: 2m`. Another rule of that group had 135 s between points,
and an incident of 60 s did not page.

**Cause.** The moved rule must not record the times that it had recorded in its old group. The whole group skipped them.

**Fix.** Only that rule skips them.

**Test.** `TestARuleThatMovesDoesNotStopItsNewGroup`.

**Cost.** None.
