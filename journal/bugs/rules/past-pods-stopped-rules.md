# Past pods stopped rules after a restart (21.9)

In 0.5.0, [one rule for missing data](../../decisions/one-rule-for-missing-data.md) and [mends of recorded points](../../decisions/drafts-of-recorded-points.md) replaced the wait for senders that this describes.

**Found by** a model testing the operator's tools.

**How it showed.** A raw node of 256 MiB had 130,000 imported pods. An engine's restart stopped all rules for 2 minutes, and an incident got no alert.

**Cause.** After a break the ruler fetched each log's whole table of sources, and only then left out the past ones. By the code, a reply is charged 1.5 kB a row, which did not fit.
The ruler tried again until its wait ran out, and logged nothing.

**Fix.** The request has a time, and the log's owner leaves out the sources with no sample since. The engine logs a failure that lasts.

**Test.** `TestAListOfSourcesCanLeaveOutPastOnes`. No Go test shows that the engine sets the time.

**Cost.** An optional field in a call. The owner still looks at each row.
