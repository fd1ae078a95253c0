# A lost region resolved the alerts of targets that were down (15.2)

Replaced in 0.5.0 by [one rule for missing data](../decisions/one-rule-for-missing-data.md).

**Found by** a model testing the fix of 11.3, which caused it.

**How it showed.** With scrapes 60 s apart, `max_over_time(up[90s]) == 0` was resolved after a region was cut off.

**Cause.** A host whose `up` is 0 is due an interval later, in case its scrape is timing out. Its alerts were free to change in that interval.

**Fix.** A change waits from the time at which the next scrape should have begun. The host still counts as missing an interval later.

**Test.** `TestALostRegionResolvesNoAlertAboutATargetThatIsDown`.

**Cost.** A page or resolve for a target that is timing out may wait for its next sample.
