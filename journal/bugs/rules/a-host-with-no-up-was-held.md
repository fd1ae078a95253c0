# A host with no `up` was held by another region's outage (11.15)

In 0.5.0, [one rule for missing data](../../decisions/one-rule-for-missing-data.md) replaced how an alert waits. Outages are still counted as below.

**Found by** a model testing the rebuilt ruler.

**How it showed.** Its alert was still held 150 s after it had mended.

**Cause.** Its alerts counted as being about no one host, which any outage holds.

**Fix.** A source that an agent has written is a host, with a region. Only that region's outage holds it.

**Test.** `TestAnOutageDoesNotHoldAHostWithNoUpInAnotherRegion` and `TestASourceWithNoUpIsAHostUnlessOnlyRulesWriteIt`.

**Cost.** None. In the outage's own region, such a host's alerts can begin, but are not resolved even if it is sending.
