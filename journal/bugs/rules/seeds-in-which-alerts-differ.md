# Seeds in which alerts differed from Prometheus's

`TestRulesEqualPrometheusOnTheFinalSamples` failed in four of about 700 seeds, and in one of 131 after their fixes. Each was traced by printing every evaluation's moments, verdicts
and moves, and the hole behind each skipped time. Times are the test's, in seconds, without their first four digits.

| Seed | Symptom | Wrong | State |
|---|---|---|---|
| 50332 | A false page | The ruler | Fixed: `TestNoAlertWaitsForThePointsOfARemovedRule` |
| 40142 | An alert ended an interval late | The ruler, in the same way | Fixed: the same test |
| 40159 | A page came 8 s past its bound | The ruler | Fixed: `TestAnInstallDoesNotPutOffAPageThatWaits` |
| 50479 | An alert ended in a lost region | The test's check, by the argument below | Replaced: `TestALostRegionDoesNotHoldAnAlertThatReadsNoSender` |
| 62005 | `TerraceDataMissing` paged twice (28.3) | The ruler | Fixed: `TestAnOlderCensusDoesNotUndoAChangeOfAnOutagesPage` |

## A removed rule's series passed for a sender's (50332, 40142)

An alert's feeds follow its selectors through the current rules. Once the rule that wrote `r:1_1` was removed, nothing current wrote it, so it counted as
a sender's series, and uneven steps in it counted as overdue samples. If one was due near a break, the alert waited the whole patience, and its time was then skipped.

- In 50332, the rule was removed while all engines were down. Its last points were at 86020 and 86040, and its marker at 86041.892. The shortest nearby step made its
  interval 1.892 s, so a sample seemed due at 86021.892. `absent(r:1_1)` skipped 86060 and began at 86120. The page was of a true incident, with a start one interval late.
- In 40142, the rule's interval went from 20 s to 2m, and it was then removed while the store was full. A sample seemed due at 85750. `r:1_1 > 7.5` skipped 85880 and ended at 86000.

A feed now has the last time at which a removed rule wrote it, and has no holes that begin by then. The alert still waits for the senders that the
removed rule read, and for a sender that goes on under the same name. To leave markers out of a series' interval would not have helped 40142.

## An install stopped the looks between evaluations (40159)

An install gives a running group a new `group`, which took over its rules' waiting alerts but not the flag that has them judged every 5 s.
The group of 2m was judged at 86126.955, edited at 86129, and not judged again until 86367, although its engines ran until 86242.
The flag is now carried over, with the moment whose writes the evaluation reflects. A rule that the install has changed is left to the next evaluation,
since its new version must not judge the last time of the old one.

The first guess blamed the takeover after the second reboot. That only made the wait longer: an edit during the reboot had the next engine count 86240 as begun.

## The check forbids a true end (50479)

The alert is `r:4_0 < 0.7`, at the end of this chain:

    r:4_0 = max_over_time(r:3_0[1m])    every 15 s
    r:3_0 = max_over_time(r:1_0[1m])    every 2m
    r:1_0 = sum(r:0_1) or vector(0)     r:0_1 was removed over an hour before

So it reads no sample of any host. It fires for one minute in every two, since a window of 1m reads a series of 2m. The region was lost from 89556 to 89921.
Prometheus, on the final samples, ends the alert at 89585, 89705 and 89825. The ruler's `ALERTS` has the same points and markers throughout the loss.

`requireNothingResolved` takes every alert with no `host` label to read the lost region, and forbids its end. The promise is narrower: such an alert is not resolved
*if it reads a series that stopped in the outage*. To hold this one would keep a page open that no missing sample can affect.

A reviewer agreed, and checked the replacement. It works out from the installed rules' text whether an alert reaches `level`, `work`, `latency` or `up`.
If it does, the old assertion stands. If not, its `ALERTS` and its pages must equal Prometheus's throughout the loss. The old check of hosts outside the region went by
the ruler's own feeds, so a ruler that widened those excused itself. It now goes by the text too. A ruler that holds every alert with no host fails 50479, and one that holds none fails 62004 and 62005.

## An older census resolved a region's page (62005)

It failed in about a third of its runs. Engine 0 restarted at 86513. Engine 1 ran the built-in group for a moment, and paged at 86515 by a census of 86515. Engine 0 took the group back with a census
of 86500, by which the hosts were not yet 50 s overdue. It resolved the page at 86520, and sent it again at 86525.

A region's page now changes only on a count that reflects samples from after its last change. That also keeps an older census from reopening a page that has just been resolved.
Ending the page at a lower threshold than begins it was set aside: hosts that stay 20 s late would keep it for good.

## What is left

- The waiting alerts of a rule that was itself edited, or of a group that was edited while no engine ran, are judged only at the group's next evaluation.
- A marker that comes soon after a sender's last sample still shortens that series' interval, and so can make a hole of the step before. No seed has shown that.
