# A short outage of the store gave low sums and false pages (20.16, open in part)

Replaced in 0.5.0 by [one rule for missing data](../decisions/one-rule-for-missing-data.md), and by [mends of recorded points](../decisions/drafts-of-recorded-points.md).

**Found by** a model testing rules, and by one seed of the random test, which then gained an allowance for it.

**How it showed.** With a real vmagent, 7 restarts of the store that took 5 to 8 s gave 3 low points and 3 false pages.

**Cause.** Only 10 s without the store counted as a break. Senders back off after any failure.

**Fix.** A failed probe, or 3 s with nothing stored, is a lapse. After one, each time waits until the hosts have delivered it, and a minute at most. [None is skipped](a-slow-bucket-stopped-rules.md) for their sake.
That lasts while senders may be waiting to try again, or while over a tenth of the hosts lack samples.

**Tried.** At first rules waited only for over a tenth of the hosts, and one real run of three recorded 78 for 80.

Then a lapse was a break like any other. A model testing that lost pages in three ways, each in 2 of 2 runs: a host rebooted, pods were scaled down, or a pusher restarted just then.
After a break, rules give up the times for which senders have no samples. That is undone, and with it the wait for senders with no `up`.
It also found that a lapse just after another was ignored, and that an incident which was evaluated late could fire and end within a second,
too briefly for Alertmanager. An alert that fires late now ends as late, unless it has fired for 4 minutes.

**Test.** `TestNoSumIsRecordedWithoutTheBacklogOfAShortOutageOfTheStore`, those of short outages in arrears_test.go, and the random test without its allowance.

**Cost.** A lapse holds rules for about a second, or up to 20 s if some host is late. If over a tenth of the hosts stop just then, pages come up to a minute late.

**Left.** Sums can still lack senders with no `up`: `TestNoSumLacksASenderWithNoUpAfterAShortOutageOfTheStore` is marked as an expected failure.
An outage that falls between two probes, which are a second apart, is not seen.
