# A slow group runs before a region's outage shows (21.2, open)

Replaced in 0.5.0 by [one rule for missing data](../decisions/one-rule-for-missing-data.md).

**Found by** a model reviewing the guarantees. It is the rest of [4.9](../bugs/rules/one-ended-series-held-back-pages.md).

**How it shows.** In the ruler's test world, a region is lost beside a group that runs every 2 minutes. At 2 of 30 evenly spaced moments of the loss, a firing alert is resolved and a false one pages.
With a group that runs every minute, none does. It has not been shown on real processes.

**Cause.** A quick group puts off a change for a host that has just stopped, until the outage can be counted. A group slower than `quickInterval` does not.

**Fix.** None was tried. Putting the change off to the next evaluation would delay a true page by a whole interval.

**Test.** `TestALostRegionChangesNoAlertOfASlowGroup` runs with `TERRACE_TEST_OPEN=1`. It failed in 20 of 20 runs.
