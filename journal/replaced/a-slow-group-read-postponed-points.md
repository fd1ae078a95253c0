# A slow group did not wait for postponed points (20.18)

Replaced in 0.5.0 by [mends of recorded points](../decisions/drafts-of-recorded-points.md).

**Found by** a model testing the fixes to rules. The fix of 11.17 caused it.

**How it showed.** An engine restarted just after one of three pushers had ended. A roll-up in a group of 2m lacked the point of the live ones, for good.
The script's verdict was corrected after its first runs. Run again before this fix, it showed the bug.

**Cause.** A postponed time was only tried again at the group's next evaluation, which for a slow group is too late. So such a group postponed nothing.

**Fix.** A slow group postpones like any other, and tries those times every 5 s between evaluations.

**Tried or set aside.** To hold the whole group is simpler, but would delay its alerts about other hosts. It was not built.

**Test.** `TestASlowGroupWaitsForPostponedPoints`.

**Cost.** Such a point appears up to 3 minutes late.
