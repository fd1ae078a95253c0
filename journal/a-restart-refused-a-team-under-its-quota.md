# A restart refused a team that was under its quota (21.7)

**Found by** a model testing the operator's tools. A full team's series went idle during an outage. Its backlog then got 400, so its senders dropped it.

**Cause.** [The fix of 12.1](a-restart-multiplied-quotas.md) had a new owner refuse series by saved sizes that were up to 55 minutes old.

**Fix.** Saved sizes are stale if the log took no write and saved none in the minute before the takeover. A series that only stale sizes would refuse gets its write a 503, until the logs have counted.
After a minute stale sizes no longer count, so a log that stays down holds up no other.
Dropping them at once would bring 12.1 back after each longer outage. Doubting all saved sizes would add 5 to 10 s to every takeover, for each sender of a full team.

**Test.** `TestSeriesThatWentIdleInAnOutageLeaveTheirRoom`.

**Cost.** After such an outage, a write with series past a quota waits until all logs have counted.

**Left.** A series that goes idle in a shorter outage counts for about a minute too long, as under a running owner. So do older ones for some seconds, if a second restart follows before the logs have counted.
