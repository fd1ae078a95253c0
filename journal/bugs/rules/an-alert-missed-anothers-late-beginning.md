# An alert missed the late beginning of one that holds it off (32.22)

**Found by** a model that tested release 0.5.0.

**How it showed.** `errors > 0 unless on (host) ALERTS{alertname="Maintenance"}` paged if its host was a minute late, or if the engine was stopped for that minute. Prometheus did not.

**Cause.** An alert's late changes were stored after all rules of its group had been judged. So a later rule judged its open times on `ALERTS` that lacked them.

**Fix.** Before a rule is judged, the late changes of the earlier rules that it reads are stored. A group tells its readers that it has finished only after it has stored all of its own.

**Across groups.** The first fix left a race, since two groups see a backlog at different moments. With the rules in two groups, 4 of 30 seeds still paged falsely.
A change that is found after its time's own evaluation now waits until the groups whose alerts the rule reads have evaluated again.

**Tests.** `chainedalerts_test.go`.

**Cost.** One more write in such a group, and its readers wait for it. A late page of a rule that reads another group's alerts comes up to that group's interval later, and at most the patience.

**Open.** A change that is found on time does not wait. So a backlog that comes between the two groups' first evaluations of one time still pages, if the reader's condition begins at that very time.
That was 3 of 90 seeds, and `TestNoBacklogPagesForAnAlertThatAnotherGroupHoldsOff` shows it. To wait there too would put off every page of such a rule by an interval.
Rules in one group have no such race.
