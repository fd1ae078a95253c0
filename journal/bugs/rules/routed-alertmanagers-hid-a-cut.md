# Routed Alertmanagers hid a cut (32.8)

**Found by** a model testing against outside systems.

**How it showed.** Critical alerts went to one Alertmanager, and warnings to another. An engine that lost both kept its groups, and 5 of 8 alerts never paged.
One that was cut off from the cluster ignored the voucher, and paged that the store was down.

**Cause.** An engine learnt of an Alertmanager only from the alerts that were routed to it. Errands travelled as a critical alert.

**Fix.** Each configured set of Alertmanagers has a second notifier with no relabelling, for errands and an empty post every 2.5 s.
An engine counts itself as mute if another has reached more sets for the last 10 s.

**A wrong guess.** The review proposed to rank engines by that count. During a roll, an engine of 0.5.0 would then go on sharing groups with one that had left them all to it,
and nobody would run half. Both releases understand `Mute`, so the count only sets that.

**Tests.** `TestAnEngineThatLosesARoutedAlertmanagerLeavesItsGroups`, `TestACutOffEngineFindsItsVoucherAtRoutedAlertmanagers` and `TestNoGroupMovesIfAllEnginesLoseOneAlertmanager` use the real notifier.

**Cost.** One request every 2.5 s from each engine to each Alertmanager. Engines that have each lost another set keep their groups, and lose those alerts.

A later tester lost pages in [two more ways](an-engine-kept-groups-that-it-could-not-page-for.md).
