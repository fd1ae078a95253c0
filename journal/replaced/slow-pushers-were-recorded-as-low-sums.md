# Ended jobs stopped all rules, and slow ones gave low sums (11.17, the rest of 15.1)

Replaced in 0.5.0 by [one rule for missing data](../decisions/one-rule-for-missing-data.md), and by [mends of recorded points](../decisions/drafts-of-recorded-points.md).

**Found by** a model testing earlier fixes of the ruler.

**How it showed.** After a long break, jobs that had ended stopped every rule for 2 minutes. After a short one, a slow sender with no `up` was not awaited, and one with no source label never was.

**Cause.** One verdict on a few such hosts stopped all rules or none. Each patch traded one bug for the other.

**Fix.** That verdict is deleted. For 2 minutes after a break each rule reads a sample of its own inputs, through any rules that it reads. If many lack samples, it postpones
its points and puts off the alerts that they bear on. Alerts about hosts that are sending go on.

**Tried or set aside.** Evaluating the skipped times afterwards would send a page and its resolve at one moment, which notifies nobody. It was not built.

**Test.** `TestJobsThatEndedInALongBreakStopNoOtherHostsRules`, `TestRulesWaitForASlowSenderWithNoUpOrNoSourceLabel`.

**Cost.** One or two limited reads for each selector that such a sender may have, at each evaluation until its inputs are whole. If ended jobs are over a tenth of a rule's input,
its alerts about no one host wait up to 2 minutes, and a sum that an alert reads has a hole that long.

**Left.** A sum that an alert reads can be low if a sender takes much longer than the break did while others get through. That sender looks just like a job that has ended. See [4.15](a-lost-region-was-recorded-as-low-sums.md).
`TestNoSumThatAnAlertReadsLacksAVerySlowSenderWithNoUp` is marked as an expected failure. A longer wait would make every such page that late whenever jobs end, and was not built.
By the code, renaming a group in the 2 minutes after a break loses its postponed points. This fix also caused [20.17](a-wait-for-an-ended-job-lost-a-page.md) and [20.18](a-slow-group-read-postponed-points.md).
