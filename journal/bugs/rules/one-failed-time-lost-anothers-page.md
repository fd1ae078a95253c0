# One time that failed lost another's page (32.2)

**Found by** two models, testing rules and outside systems.

**How it showed.** A join was ambiguous for one scrape, while a late host had an incident. Prometheus paged, and Terrace never did.
A rule that failed at one evaluation in seven showed as failing at 21 of 22 looks.

**Cause.** The open times were one range query. If it failed, only the newest was judged, and the others closed after the patience.

**Fix.** Each time has the outcome of its own instant query. One that fails as in Prometheus is done, and changes nothing. One that is unknown stays open.
Earlier times are judged even if the newest has no result. The rule's health is that of its newest time, unless an earlier one is unknown.
Whether an incident resumes an earlier one is no longer decided over unknown times.

**A choice.** To keep an unknown time open for the whole hour would mark a rule as failing for that long, for one time over a limit. So it is given up once newer times have succeeded
for the whole patience. One that waits for a gap, or that was never tried, is not.

**Tests.** `TestATimeThatFailsLosesNoOtherTimesPage`, `TestNoPageIsLostOrFalseUnderFaultsInPairs`.

**Cost.** A rule that always fails makes an instant query for each open time, about nine at 15 s. One that fails slowly [held up its group](a-slow-failure-held-up-its-group.md).
