# Four seeds in which alerts differed from Prometheus's

`TestRulesEqualPrometheusOnTheFinalSamples` failed in four of about 700 seeds. Each was traced by printing every evaluation's moments, verdicts
and moves, and the hole behind each skipped time. Times are the test's, in seconds, without their first four digits.

| Seed | Symptom | Wrong | State |
|---|---|---|---|
| 50332 | A false page | The ruler | Fixed: `TestNoAlertWaitsForThePointsOfARemovedRule` |
| 40142 | An alert ended an interval late | The ruler, in the same way | Fixed: the same test |
| 40159 | A page came 8 s past its bound | The ruler | Fixed: `TestAnInstallDoesNotPutOffAPageThatWaits` |
| 50479 | An alert ended in a lost region | The test's check, by the argument below | Still marked: `TestSeedsInWhichAlertsDiffer` |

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

The check is unchanged, and this argument has not been reviewed. A replacement that is as strict would work out from the installed rules' text, and not from the ruler's feeds, whether
an alert reaches `level`, `work`, `latency` or `up` through any version that it can still read. If it does not, its `ALERTS` must equal Prometheus's throughout the loss.

## What is left

- After the fixes, 130 of 131 fresh seeds passed (60000 to 60039, 61000 to 61045 and 62000 to 62044). In 62005, `TerraceDataMissing` pages twice for one lost region,
  in which one of three engines restarts. It depends on the order of goroutines: it failed in 2 of 9 runs before the fixes, and in 4 of 10 after.
  It is not traced, and `TestSeedsInWhichAlertsDiffer` has it.
- The waiting alerts of a rule that was itself edited, or of a group that was edited while no engine ran, are judged only at the group's next evaluation.
- A marker that comes soon after a sender's last sample still shortens that series' interval, and so can make a hole of the step before. No seed has shown that.
