# One viewer's fast clock sent a planned panel to raw for everyone

**Found by** the independent check of the fix for refreshes that went back, which caused it.

**How it showed.** One viewer's clock was 90 s ahead. Another, whose clock was right, got raw at 12 of 12 refreshes. The values were right.

**Cause.** The first viewer's answers came from raw, for times in the future. As each of those passed it became the panel's floor, which was then always ahead of the panes.

**Fix.** A time that was over 5 s in the future when it was served is a floor only for requests that are ahead too.

**Test.** `TestAViewerWhoseClockIsAheadSetsNoFloorForOthers`.

**Cost.** None.
