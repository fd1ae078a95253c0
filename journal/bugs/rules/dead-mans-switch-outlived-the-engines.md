# A dead man's switch outlived all engines (4.5)

**Found by** a model testing rules.

**How it showed.** After the store had been silent for 45 s, Alertmanager kept a switch for 3,515 s with every engine dead. A rule that was removed as its engine died fired for as long.

**Cause.** While the store was down, alerts were sent as valid for an hour, and Alertmanager keeps the latest end. Only the engine that ran a rule resolved it.

**Fix.** Every alert is valid for 4 minutes. The hour had covered an engine that restarts while the store is down, so the mirror now does: it names each alert's rule, is kept
on disk, and is told again to an engine that returns. Whichever engine gets a group takes its alerts from there. That also keeps built-in alerts across a restart (4.13),
and repeats the resolves that a stopping engine had queued (4.12).

Every engine notes the rules that an install removes, and the one that their group falls to ends them. A sweep of all stored alerts with no rule was set aside:
an engine with old rules would resolve real alerts, and so would one whose store has another cluster's series.

**Test.** `TestADeadMansSwitchExpiresWithTheLastEngine`, `TestAlertsOutliveRestartsWhileTheStoreIsDown`, `TestARuleThatIsRemovedWhileItsEngineIsAwayIsResolved`.
In `dead-mans-switch-outlives-all-engines.py` the switch had 234 s left.

**Cost.** Two more files on an engine. The calls between rulers have new versions, so during an upgrade old and new engines both run every group.

**Left.** If every engine that saw a removal dies at once, that rule's alerts expire after 4 minutes.
