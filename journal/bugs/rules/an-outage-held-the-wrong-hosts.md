# An outage held the wrong hosts (15.4, the rests of 11.5 and 11.15)

In 0.5.0, [one rule for missing data](../../decisions/one-rule-for-missing-data.md) replaced how an alert waits. Outages are still counted as below.

**Found by** a model testing earlier fixes of the ruler.

**How it showed.** After a restart in a region's outage, a host that had died earlier got no page, nor did one whose `up` had ended long ago. A sending host with no `up` had its resolves held.

**Cause.** An outage's start was what one engine remembered, and its end came from another formula. A host with no recent `up` passed for a missing one.

**Fix.** Both bounds are replaced by one function of when the missing hosts stopped, so every engine finds the same. A host is part of an outage only if its `up` stopped within them.
Any other can page, and can resolve once it has sent a series that no rule writes.

**Tried or set aside.** A chain of stops with short gaps would join all the churn of a large fleet into one outage. It was not built.

**Test.** `TestAnEngineThatStartsInAnOutagePagesForAHostThatDiedBefore`, `TestAHostWhoseUpHasEndedPagesInAnOutageAfterARestart`, `TestAnOutageDoesNotHoldASendingHostWithNoUpInItsRegion`.

**Cost.** One more read in an outage, for alerts of hosts with no `up`.

**Left.** A host that dies within about 2 minutes of the rest is held with them. If a sudden outage and one that took minutes overlap in a region, the slow one's alerts go as in Prometheus.
