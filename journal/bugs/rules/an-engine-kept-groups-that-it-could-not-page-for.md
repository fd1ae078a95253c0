# An engine kept groups that it could not page for (32.30)

**Found by** a model testing [the fix of 32.8](routed-alertmanagers-hid-a-cut.md). Release 0.5.0 has it too.

**How it showed.** 5 of 8 alerts had not paged after 90 s, in two ways.

1. One engine lost the Alertmanager that pages, while the one for tickets failed one request in three for all.
2. One engine's link passed empty posts, and lost those with alerts.

**Causes.** Engines compared counts. The sound engine had proven one set, and the other still reached one, though not the same. In the second case each empty post ended the run of failures.

**Fix.** Engines tell each other which sets they reach and have proven. One leaves its groups if another reaches more sets, and has proven one that it has lost.
Two engines cannot each do better than the other by that rule. After a request for alerts has failed, empty posts are padded with spaces to its size, up to 16 KiB, until one passes.

**An option that was argued.** Only a request with alerts could end a run of failures. But an engine that has left its groups sends none, so it would never return.

**Tests.** `TestAnEngineThatLosesAnAlertmanagerLeavesItsGroupsThoughTheOtherIsFlaky` and `TestAnEngineWhoseLinkPassesOnlySmallRequestsLeavesItsGroupsUntilItHeals` fail without the fix.
With a real Alertmanager, the tester's script had all 8 pages after 16 and 31 s, in one run each.

**Cost.** Up to 16 KiB every 2.5 s to an Alertmanager that is failing. Two optional fields in an engine's health replace one that was never released. Sets are matched by their place, so engines need the same order of them.

**What is left.** A proxy that refuses alerts by their content, or only above 16 KiB, still passes for sound.
