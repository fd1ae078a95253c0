# Refreshes went back once many panels had evicted their floors (3.14)

**Found by** a model reading the journal. A test then showed it: after 20,000 other panels, one that had been served for second 3,603 was served for 3,600.

**Cause.** Floors are a cache of 4 MiB, which holds about 3,000 busy panels. A larger cache would only move that number.

**Fix.** Each panel also raises two of 65,536 marks, as in a count-min sketch, and a panel that the cache lacks goes by the lower. A shared mark can only be too high, which costs a wait or an answer from raw. The marks take 512 KiB. They keep only the newest time, so an evicted panel's viewer with a slower clock has no floor.

**Test.** `TestRefreshesDoNotGoBackHoweverManyPanelsThereAre`, seen to fail without the fix.

**The fix's own bug (14.1).** A model testing it found that a ruler's query shared its marks with the same panel's, so that panel's first instant went to raw. They now differ, and marks count only once the cache has filled. `TestARulersQuerySetsNoPanelsMark` failed before that.
