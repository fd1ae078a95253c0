# A cut-off engine reopened resolved alerts (the rest of 4.11)

In 0.5.0, [a voucher in Alertmanager](../../decisions/vouchers-in-alertmanager.md) closed what this left open.

**Found by** a model testing rules.

**How it showed.** An engine that reached only Alertmanager paged every 30 s for an alert that another had resolved.

**Cause.** It cannot tell a cut from the death of the store and all other engines, in which case it must repeat its alerts.

**Fix.** Alertmanager hears from both sides. While an engine lacks the store and a peer, it lists that Alertmanager's alerts before it sends. It leaves out
any that is gone before its end, unless Alertmanager has restarted since it took it.

**Tried or set aside.** The first version knew only the engine's own deliveries. The test beside Prometheus failed 2 of 60 seeds, since the engine also takes over the others' groups.
The second failed 1 of 100. The guess that its list was too old was wrong: after a cut of just one interval, the engine did not read what the other had stored. It now does after any wait.

**Test.** `TestACutOffEngineDoesNotReopenAnAlert`, `TestACutOffEngineDoesNotReopenAnAlertThatItTakesOver`. `TestTheLastEngineRepeatsItsAlertsToAnAlertmanagerThatHasRestarted` guards the other side.

**Cost.** Each request to Alertmanager is parsed once more, and a small receipt is kept for each firing alert.

**Left.** The engine sends `TerraceRawStoreDown` though the store is up: were it down, nobody else would say so. A resolve that arrives between the list and the send is undone once,
as is one before a restart of Alertmanager. `TestACutOffEngineDoesNotPageThatTheStoreIsDown` is marked as an expected failure.

**A bug in the fix.** A model testing it found that an engine which returned alone, 100 s after Alertmanager had restarted, never sent its firing alerts. It had guessed that they were sent 90 s ago.
It now uses the time at which they were. `TestAnEngineThatReturnsAloneRepeatsItsAlertsToAnAlertmanagerThatHasRestarted` shows this.
