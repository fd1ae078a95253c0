# A short outage of the store gave low sums and false pages (20.16)

**Found by** a model testing rules, and by one seed of the random test, which then gained an allowance for it.

**How it showed.** With a real vmagent, 7 restarts of the store that took 5 to 8 s gave 3 low points and 3 false pages.

**Cause.** Only 10 s without the store counted as a break. Senders back off after any failure.

**Fix.** A failed probe, or 3 s with nothing stored, is a break too. No time is evaluated while the store may lack it, and [none is skipped](a-slow-bucket-stopped-rules.md).
A busy store may fail many probes, so such a break prolongs no wait, and rules go on after 10 s if the hosts cannot be read.

**Tried.** At first rules waited only if over a tenth of the hosts lacked samples, and one real run of three recorded 78 for 80.
They now keep behind every host for as long as it may be waiting to try again.

**Test.** `TestAfterAShortOutageRulesWaitForEvenOneHostThatMayRetry`, `TestNoSumIsRecordedWithoutTheBacklogOfAShortOutageOfTheStore`, and the random test without that allowance. `TestAStoreThatFailsEveryFewSecondsStopsNoRule` guards the other side.

**Cost.** Each such break lists the sources of all logs, and holds rules for about a second, or up to 20 s if some host is late. If over a tenth of the hosts, or of a rule's senders with no `up`, stop just then, pages come up to 2 minutes late.

**Left.** An outage that falls between two probes, which are a second apart, is not seen.
