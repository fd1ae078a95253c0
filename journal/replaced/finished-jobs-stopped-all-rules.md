# Jobs that had finished stopped all rules after a restart (15.1)

Replaced in 0.5.0 by [one rule for missing data](../decisions/one-rule-for-missing-data.md), and by [mends of recorded points](../decisions/drafts-of-recorded-points.md).

**Found by** a model testing the fix of 11.14 and 4.4, which caused it.

**How it showed.** Three jobs with no `up` ended just before a lone engine restarted. Rules stopped for 2 minutes,
and an incident of 60 s never paged. Jobs whose samples are always late did the same.

**Cause.** Nothing marks the end of a host that pushes, so the jobs passed for senders with a backlog.

**Fix.** Once any host has sent since the break, hosts with no `up` count only for as long again as the break lasted, and 10 s.

**Test.** `TestJobsThatEndedOrAreLateDoNotStopRulesAfterARestart`.

**Cost.** Rules still wait that long for such jobs, up to 2 minutes after a long break. They do not wait for a host with no `up`
whose backlog comes later than that, while others get through.
