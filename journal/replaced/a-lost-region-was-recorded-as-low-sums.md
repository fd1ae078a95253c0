# A lost region was recorded as low sums (4.15)

Replaced in 0.5.0 by [mends of recorded points](../decisions/drafts-of-recorded-points.md).

**Found by** a model testing rules.

**How it showed.** During a cut of 105 s, a steady 40 was recorded as `40 38 32 28 20 20 20 20 40`, for good.

**Cause.** Rules recorded whatever had arrived, and the store keeps the first value.

**A fix that was undone.** A recording rule postponed each time for which the census had an outage's worth of a region behind on its inputs. It recorded those times in order once the
hosts had caught up, or after 3 minutes. The script then recorded 40 nine times. But a model testing that fix showed that it did more harm than the bug:

- With no fault, a deploy that changed a label with no stale markers stopped a rule for 199 s. Its health was ok, and readers outside Terrace saw old points.
- A group of 2m did not wait for the postponed points that it read. It stored 1,200 for 2,400, for the healthy region.
- Renaming a group during a cut lost the postponed points of all regions.
- Once one region had been dead for 3 minutes, a second was not awaited.

So rules again record whatever has arrived. They postpone points only [for backlogs after a break](slow-pushers-were-recorded-as-low-sums.md).

**Tried or set aside.** Recording nothing would blank a dashboard for as long as a scale-down counts as an outage. A longer wait would outlast the lookback.
A label on doubtful points would make new series, and so resolve the alerts that read them. None of these was built.

**Test.** `TestRecordingGoesOnWhenADeployChangesALabelWithNoStaleMarkers` fails with that fix. `TestNoSumIsRecordedWithoutALostRegion` and two like it are marked as expected failures.

**Left.** The bug is open. To see why waiting cannot fix it, take two histories: half the hosts are cut off, or
half die. The store is the same in both until the cut ends. In the second the sum has truly halved, and its alert must page now. In the first no such point may be stored.
Only a store that can replace a point could serve both. Until then a page comes first, as in Prometheus.
