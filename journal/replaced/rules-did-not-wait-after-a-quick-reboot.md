# Rules did not wait after a quick reboot, or for senders with no `up` (11.14, 4.4)

Replaced in 0.5.0 by [one rule for missing data](../decisions/one-rule-for-missing-data.md), and by [mends of recorded points](../decisions/drafts-of-recorded-points.md).

**Found by** a model testing the rebuilt ruler.

**How it showed.** After a reboot of 18 s behind vmagent, a steady 20 was recorded as 18.8 to 19.4. Rules never waited for senders with no `up`.

**Cause.** After a break, rules waited only once many hosts' `up` was 10 s overdue. A rate falls sooner than that.

**Fix.** A host that has not sent since the break counts once it is a second overdue. Up to 16 hosts with no `up` are judged by
64 of their series that no rule writes.

That alone failed behind vmagent, which still gave 18.8 to 19.5. It has several queues, so new samples can overtake a backlog.
So a hole in a host's samples also counts, for as long again as the break lasted, and 10 s.
That gave 19.2, because rules went on without the last tenth of the hosts. They now wait for those too in that time.

**Test.** `TestRulesWaitForBacklogsAfterAQuickRebootAndForSendersWithNoUp`.

**Cost.** Rules wait after more restarts, and resolves are then held for 2 minutes. If a host dies in the break, or samples are lost for good, rules wait for them in vain.
If many senders push at no fixed interval, rules may wait the whole 2 minutes.
