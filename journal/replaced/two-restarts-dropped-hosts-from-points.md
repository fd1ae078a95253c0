# Two restarts dropped hosts from recorded points (21.8)

Replaced in 0.5.0 by [mends of recorded points](../decisions/drafts-of-recorded-points.md).

**Found by** a model checking a record of requests under faults.

**How it showed.** On 8 of 20 hosts with no `up`, one of two series ended, and the engine restarted then and 100 s later. Recorded points lacked those hosts for good. Two outages of the store did the same (21.21).

**Cause.** A rule that had waited for 3 minutes gave up, and recorded only the series that its laggards did not bear on.

**Fix.** A rule that gives up records all that it has. This came with [the fix of 20.17](a-wait-for-an-ended-job-lost-a-page.md).
That fix had a like fault, found by reading: after a takeover, a rule that an alert reads took a time of which it had recorded a part for a whole one. It no longer does.

**Test.** `TestTwoRestartsDropNoHostFromARecordedPoint`.

**Cost.** After a takeover, such a rule writes its postponed times whole. The store keeps the first values.
