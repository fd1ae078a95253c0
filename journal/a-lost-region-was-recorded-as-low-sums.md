# A lost region was recorded as low sums (4.15)

**Found by** a model testing rules.

**How it showed.** During a cut of 105 s, a steady 40 was recorded as `40 38 32 28 20 20 20 20 40`, for good.

**Cause.** Rules recorded whatever had arrived, and the store keeps the first value.

**Fix.** A recording rule postpones each time for which the census has an outage's worth of a region behind on its inputs. It records those times in order once the
hosts have caught up, or after 3 minutes. Rules that read it wait for it, and a note in the store passes the times to the next engine. The script now records 40 nine times.

**Tried or set aside.** Recording nothing would blank a dashboard for as long as a scale-down counts as an outage. A longer wait would outlast the lookback.
A label on doubtful points would make new series, and so resolve the alerts that read them. None of these was built.

**Test.** `TestNoSumIsRecordedWithoutALostRegion`, `TestPostponedPointsAreRecordedInOrderByAnyEngine`. `TestHostsThatNeverReturnCostNoPointAndDelayNoPage` guards the other side.

**Cost.** Such points are up to 3 minutes late, those of healthy hosts too, and so are another ruler's alerts on them. If a tenth of a region is always late, they are an interval late.

**Left.** Sums are still low after a longer cut, in a group with an interval of over a minute, and in a rule that an installed alert reads. For the last, take two histories: half the hosts are cut off, or
half die. The store is the same in both until the cut ends. In the second the sum has truly halved, and its alert must page now. In the first no such point may be stored.
Only a store that can replace a point could serve both. Until then a page comes first, as in Prometheus.
