# A takeover lost the times that nobody had judged (32.7)

**Found by** a model that checked a record of requests. A model that reviewed the ruler showed that no gap is needed.

**How it showed.** A host had an incident while rules waited for a restore's gap, or while queries failed. The engine then restarted, and the incident never paged.

**Cause.** The next engine worked the open times out from `RanUntil`, which advances whenever the store answers. In a gap it also dropped them all.

**Fix.** Engines tell each other, and keep in `rule-arrears`, the first open time of each rule that is behind. That time only moves forward, so they merge by the greatest.
After a restore no time is dropped. Only the incidents that were over before the store stopped are left out, since the record of their pages may be lost.

| Set aside | Why |
|---|---|
| Remove the line that dropped the times, as the tester proposed | The review found that it saves the page only for 2 minutes. |
| One time for each group, as the review proposed | The group's other rules would judge an hour again, without the outages that had been known. |
| Drop the times before the gap was found | That loses the incidents while the store was down, and the true start of those that go on. |

**Tests.** `TestAnIncidentThatNoEngineHasJudgedPagesAfterACrash`. `TestNoPageIsLostOrFalseUnderFaultsInPairs` is new, and has engines die with no last save during other faults.

**Cost.** About 30 bytes for each rule that was behind, in every reply to another engine's probe, for 90 minutes. Engines of 0.5.0 neither tell nor use them.
A page that was waiting for late samples when the store stopped is still lost if its incident was over, and its group moves after the restore.
