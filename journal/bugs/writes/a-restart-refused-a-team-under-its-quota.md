# A restart refused a team that was under its quota (21.7)

**Found by** a model testing the operator's tools. A full team's series went idle during an outage. Its backlog then got 400, so its senders dropped it.

**Cause.** [The fix of 12.1](a-restart-multiplied-quotas.md) had a new owner refuse series by saved sizes that were up to 55 minutes old.

**Fix.** Saved sizes refuse nothing. A series that only they would refuse gets its write a 503, until the logs have counted.
After a minute they no longer count, so a log that stays down holds up no other.

**What failed.** A first fix still trusted the sizes if the log had taken a write in the last minute. A model testing it got a false 400 in two ways: from a team that had
shrunk just before a quick restart, and from a log that was handed on just after a long outage.

**Tests.** `TestSeriesThatWentIdleInAnOutageLeaveTheirRoom` and `TestATeamThatShrankJustBeforeARestartLosesNoSeries`.
`TestAChangeOfOwnerLetsNoTeamPastItsQuota` demanded the refusal at once. It now repeats the write after that one error, for up to 15 s.

**Cost.** After each change of owner, a write with series past a quota waits until all logs have counted. While a log stays down, a restarted node does not count that log's series.
