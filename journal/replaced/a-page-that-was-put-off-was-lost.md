# A page that was put off was lost (11.1)

Replaced in 0.5.0 by [one rule for missing data](../decisions/one-rule-for-missing-data.md).

**Found by** a model testing the rebuilt ruler.

**How it showed.** Of 6 targets that hung for 45 s, 2 and 5 never paged in two runs. Prometheus and 0.4.0 paged.

**Cause.** An alert waits to fire while its host's `up` is overdue, in case an outage is beginning. If its condition ended in that wait,
nothing remembered it.

**Fix.** The delay keeps the time at which the alert would have fired. Unless its host turns out to be part of an outage, it then fires
for one evaluation. The wait also ends at the host's next sample, however late that is.

A short stall also makes conditions true, so the rule is asked again before such a page. Asking only for the alert's own time failed:
a late sender's next sample falls before that time, and hides the one that was seen. So the time of the host's last sample counts too.

**Test.** `TestAPageThatIsPutOffIsSentThoughItsConditionEnds`, and `TestAPageThatIsPutOffIsDroppedIfLateSamplesDisproveIt` for the other side.

**Cost.** A few more queries while such an alert waits. The delay is only in memory, so a takeover during the wait can still lose that page.
