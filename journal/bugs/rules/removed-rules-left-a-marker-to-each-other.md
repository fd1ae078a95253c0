# Removed rules left a marker to each other (29.6)

**Found by** seed 730298 of `TestRulesEqualPrometheusOnTheFinalSamples`, the one failure in 500.

**How it showed.** A group was renamed, and removed three minutes later. A restore then took the points of both. After the mends, the series
lacked its last stale marker, so it kept its value for five minutes.

**Cause.** A removed rule does not end a series that a rival has open, since the rival will go on with it. That was read from the rival's drafts alone.
The renamed group's rule was mended first. Its predecessor's marker was not back yet, so the predecessor seemed to go on. Ten seconds later
that marker was written, but it changed a time three minutes before the missing one, which therefore was not mended again.

We first suspected that the marker was missed for being off the group's grid. A list of the store's writes of that series showed the order instead.

The cause has two halves, and each gives a wrong answer with no restore:

- A rule that had ended counted as a rival. If two rules gave one series and both were removed within five minutes, each left the marker to the other.
- The marker depends on the rivals' drafts for a lookback before it, but only a change at its own time made it stale.

**Fix.** Only a rule whose series end later, by the catalog, can go on with a series. A write of the metric makes the last markers of the next lookback stale.
Either half alone would have passed the seed. Each marker depends only on earlier drafts, so the mends of two rules cannot undo each other for ever.

**Tests.** `TestARemovedRulesSeriesEndsThoughARestoreFollows` is the seed. `TestASeriesEndsOnceBothOfItsRulesAreRemoved` fails without the first half,
and `TestARemovedRuleEndsASeriesThatALateSampleTakesFromItsRival` without the second.

**Cost.** For five minutes before a removal, a write of the metric has one more time read. No query is made for it.
