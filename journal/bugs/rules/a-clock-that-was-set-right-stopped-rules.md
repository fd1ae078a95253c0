# A clock that was set right left rules stopped (17.5)

In 0.5.0, [one rule for missing data](../../decisions/one-rule-for-missing-data.md) and [mends of recorded points](../../decisions/drafts-of-recorded-points.md) replaced the wait for senders that this describes.

**Found by** a model checking a record of requests under faults.

**How it showed.** The cluster's clock was an hour ahead for 30 s. Rules recorded zeros in the future and paged, and then rested for an hour.

**Cause.** A group's time only moved forward, and nothing noticed a jump.

**Fix.** A jump of 20 s either way is a break, like a restart: groups begin afresh, and wait for senders. Notices from the future count as sent now, so that they can be resolved.

**Test.** `TestRulesGoOnOnceAClockThatWasAheadIsSetRight`.

**Cost.** After a jump back, times may be evaluated twice. The store keeps the first values.

**Left.** A clock that stays ahead for over 2 minutes looks like senders that have all stopped. Rules then go on, as in Prometheus.
`TestAClockThatStaysAheadCausesNoPage` is marked as an expected failure. To wait for longer would stop all rules when a clock that was behind is set right, so it was not tried.
