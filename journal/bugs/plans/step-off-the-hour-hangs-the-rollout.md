# A step that does not divide the hour hung its rollout (5.5)

A model testing the tiers found it, with step-off-the-hour-hangs-the-rollout.py.

**Cause.** History is cut into tiles at the hour, which can be inside a pane's span. The sliver before the hour has no pane.
The lane chose that tile, found nothing to pull, and slept.

**Fix.** A pick goes on to the next tile until it has a batch, or nothing is lacking. That holds for any grid.

**Tests.** `TestHistoryIsPulledOnAGridWithNoPaneOnTheHour`.
