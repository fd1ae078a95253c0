# An alert's series ended twice after a restore

**Found by** seed 1100203 of `TestRulesEqualPrometheusOnTheFinalSamples`, in every process.

**How it showed.** Three series of `ALERTS` had a second stale marker, 41 minutes after their first. No query shows a marker that follows a marker, and no page was affected.
Remote Read does return it, and the test allows no difference from Prometheus.

**Cause.** A restore lost the alerts' ends. A mend put those of `ALERTS` back, but `ALERTS_FOR_STATE` is never mended, and so had no end.
After a later outage the engine read that state, and its next evaluation ended both series. No alert changed in that evaluation, so its time got no second look.

**Fix.** A time at which an alerting rule ends a series always gets a second look. Nearly all such times had one already, since an alert changes in them.

**Test.** `TestAnAlertWhoseEndARestoreLostEndsOnce`, which fails without the fix.
