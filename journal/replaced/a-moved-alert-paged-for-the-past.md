# An alert that moved to a late group paged for the past (15.3)

Replaced in 0.5.0 by versions of rules in the catalog, and by [mends of recorded points](../decisions/drafts-of-recorded-points.md).

**Found by** a model testing earlier fixes of the ruler.

**How it showed.** An alert moved to a group with a `query_offset`, and paged again for an incident that it had resolved.

**Cause.** Only recording rules were kept from the times that their predecessors had had.

**Fix.** A new alerting rule also rests until its times are past those of a removed one of its name. It stores that time as a note, so a restart does not forget it.

**Test.** `TestAnAlertThatMovesToALateGroupDoesNotPageAgainForThePast`.

**Cost.** An incident that is going on at the move pages again only after the offset.

**Left.** If every engine restarts between the install and the rule's first evaluation, there is no note.
