# Stale times were dropped without an evaluation (32.11, 32.13)

**Found by** two models that tested release 0.5.0.

**How it showed.** After a restore, giving up one retired agent left every recorded series empty since the backup.
An install that put a group in a cycle left 6 of 9 of that group's earlier sums low.

**Cause.** A gap that was given up counted like retention, and all times that reached either were skipped. A cycle shifts a group's times by a millisecond, and a mend had one shift for its whole span.

**Fix.** A time is left alone only to protect a stored point.

- A version is cut into runs by the times of its stored points, so each is mended at its own. That also covers the points from before a change of the default interval.
- A rule that reads itself only through another group is written once from that rule's first time on, and no earlier.
- In a gap that was given up, a series that has no draft gets one, from the backup on. Earlier times stay as they are, since an empty result there is a true one.
- A loss protects only the times before it. So a window that is longer than the retention is mended back to the last deletion that the engine has seen.

This reverses a choice in [mending recorded points](../../decisions/mending-recorded-points.md): `absent` may now show a real loss.

**Set aside.** The study would number shifts within each cycle. Engines of two releases would then disagree on a group's times during a roll, and no point needs it any more.
It would also keep each time that has any draft. Agents resend the drafts of their own hosts, so such a time can still lack series.

**Tests.** `protected_test.go`, and `TestThePointsOfAnotherDefaultIntervalAreMendedAtTheirOwnTimes`, which replaces a test that those stay wrong.

**Cost.** A filled point is made from the samples that are left. **Left:** a version that the catalog has dropped has no expression to evaluate.
