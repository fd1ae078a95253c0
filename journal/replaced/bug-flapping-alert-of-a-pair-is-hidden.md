**Replaced.** This entry is about a mechanism that is gone. Its subject: choosing an HA pair's replica at each write.

# An alert that both replicas had was hidden if it fired again before the leader's queue delivered

**Found by** the independent check of the fixes to HA pairs, with scripted senders. 3e0808c does not have it.

**How it showed.** On both replicas an alert fired, resolved 5 s later and fired again 5 s after that. The leader's queue was 13 s late. `ALERTS` lacked the first firing for good, with no warning.

**Cause.** `ripenOutvote` ends a series that the leader's evaluation lacked. Its evidence was that the leader's newest run of the series began later, which a second firing also satisfies.

**Fix.** The evaluation must lie in the pause between the leader's last two runs. And the marker is stored only if the series goes on after it, so it puts off a beginning and does not hide a firing of one evaluation.

**Rejected.** Making no such marker. A label that a rule changes on one replica first would count twice in that evaluation, for good and with no fault.

**Tests.** `TestAnAlertThatFiresTwiceKeepsItsFirstFiring` in `internal/role/agent/replicas`, of which all three cases failed before. The finder's script now passes too.

**Cost.** A label value that a rule gives the other replica for just one evaluation counts beside the leader's in that evaluation.
