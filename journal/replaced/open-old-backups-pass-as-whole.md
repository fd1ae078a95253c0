**Replaced.** This entry is about a mechanism that is gone. Its subject: finding lost writes by pulses and receipts.

# Open: a backup that is days old can pass as whole

**Found by** the independent checks, by reading. Both cases were then run once on real processes, whose clocks were set later for the restore. Of 11, a restore took 10.

| Restored, after the whole cluster was off | How it showed | Cause |
|---|---|---|
| Store and catalog, 72 or 300 hours later | Answers gave 1 with no warning. After 1 hour they gave 11. If the controller had restarted since the backup, they gave 11 after 72 hours too. | The loss only asks, and an agent stops expecting a marker after 50 hours, since the store may have expired it. |
| The store, 300 hours later | Its own API gave 1 with no warning until a controller had checked it. After 240 hours it refused. | It looks back 11 days for a pulse, and without one takes itself for a store that no leader watches. |

**Fix.** None has been tried.
A check of the age in `Settle` would warn for good after any reboot that follows a long weekend, which looks the same to the leader. An agent could go on expecting its newest marker for as long as the store has an older one.
The store could look for any pulse at all.

**Tests.** `TestAnAgentThatWasOffForDaysMissesItsLastMarker` in `internal/role/agent` and `TestABackupOfTwelveDaysAgoWaitsForTheLeader` in `internal/role/raw`, both expected to fail.
