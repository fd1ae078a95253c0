# A slow bucket stopped rules, with no page (20.14)

Replaced in 0.5.0 by [one rule for missing data](../decisions/one-rule-for-missing-data.md), and by [mends of recorded points](../decisions/drafts-of-recorded-points.md).

**Found by** a model testing the fixes to rules. The fix of 17.4 caused it.

**How it showed.** Each write to the bucket took 7 s for 2 minutes. Of 20 hosts with an incident, 0 to 7 paged, and from two to all of the points were lost.

**Cause.** A log of each probe showed one stall of 12 s, while the store's time limits grew from 2 s. That counted as a break. The hosts then stayed
so late that they never seemed to catch up, and each time that fell due in the wait was skipped. If the wait did end, the late hosts counted as an outage now and then, which held their alerts.

**Fix.** A group keeps the times that fell due in a wait, and evaluates each once the hosts have delivered it (arrears.go). While writes stay slow, rules keep behind the hosts in that way.

**Tried or set aside.** The earlier guess, that each new stall began a new wait, was wrong: both logged runs had one stall. To have the store say that its writes fail
would only have brought back the state before 17.4's fix, in which 8 of 20 paged. The first version held a time only while hosts were 10 s overdue, and the new test got low sums in 2 of 4 seeds.
It also lost one point in one of two real runs, probably since a group's own write outlasted its interval.

**Test.** `TestASlowStoreCostsNoPageAndNoPoint`, `TestAWaitForHostsThatDiedInABreakCostsOthersNoPage`.

**Cost.** After a wait, each group makes up to 3 minutes' evaluations back to back. While the store is slow, each engine reads `up` of up to 512 hosts each second, and pages are as late as the hosts.

**Left.** Rules keep behind for 15 minutes at most, and only if the slowness began with 3 s in which no log stored anything. Otherwise late hosts are treated as with any slow sender.
The times that a group keeps are in its engine's memory. docs/tasks/alert.md says when it gives them up.

**A bug in the fix.** A model testing it got false pages for `absent` of a recorded metric after an outage of 7 minutes. Each group gave its times up at a moment of its own, and then kept later ones,
so a reader evaluated times that its writer had not. An engine's groups now give up together, until the wait ends. `TestAfterALongOutageNoGroupRunsWithoutThoseThatItReads` shows this.
