# An engine kept groups that it could not page for (32.30)

**Found by** a model testing [the fix of 32.8](routed-alertmanagers-hid-a-cut.md). Release 0.5.0 has it too.

**How it showed.** 5 of 8 alerts had not paged after 90 s, in two ways.

1. One engine lost the Alertmanager that pages, while the one for tickets failed one request in three for all.
2. One engine's link passed empty posts, and lost those with alerts.

**Causes.** Engines compared counts. The sound engine had proven one set, and the other still reached one, though not the same. In the second case each empty post ended the run of failures.

**Fix.** Every 2.5 s each engine posts two empty lists to each Alertmanager, one of them padded to 4 KiB. That makes two ways to each set, and engines tell each other which they reach.
One leaves its groups if another reaches more ways, and has proven one that it has lost. It stays away for as long as the other reaches more.
A way is proven if its last request passed, and it has not been lost for 10 s. Two engines cannot each do better than the other by that rule.

**The first fix made a new bug,** which a model testing it found. It padded the only empty post to the size of the last request that had failed, up to 16 KiB, until one passed.
Behind a proxy that refuses over 8 KiB, one storm left every engine mute for good. One that then lost Alertmanager kept its groups, with no page in 100 s.
The wrong guess was that a size which once failed would pass again. What an engine found also depended on its past alerts, so engines could not be compared.

The same tester found a third way for the old bug. A set was proven only after 10 s with no failure, so an engine that lost one request in three never took over. 5 of 8 pages were lost.

| Option | Outcome |
|---|---|
| Only a request with alerts ends a run of failures | Argued. An engine that has left its groups sends none, so it would never return. |
| Pad to the size that failed | Tried, as above. |
| One post, always padded | Argued. A limit below its size would again mute all engines. |
| The plain post only after the padded one has failed | Argued. They would share one timeout, and a slow Alertmanager would count as lost. |
| Require a proven way at every step | Argued. Groups would move back at each failure of the flaky engine. |

**Tests.** `TestAnEngineThatLosesAnAlertmanagerLeavesItsGroupsThoughTheOtherIsFlaky` and `TestAnEngineWhoseLinkPassesOnlySmallRequestsLeavesItsGroupsUntilItHeals` fail without any fix.
`TestALimitOnAllEnginesRequestsHidesNoLostAlertmanager` and `TestAnEngineThatLosesAnAlertmanagerLeavesItsGroupsToOneThatReachesItAtTimes` fail with the first.
With a real Alertmanager, in one run each, the testers' three cases had all 8 pages within 18 s. The case of the proxy paged after 43 s.

**Cost.** 4 KiB and one more request every 2.5 s, from each engine to each Alertmanager. A padded post that hangs delays the next vouchers by its timeout.
An engine's health has two optional fields more. Sets are matched by their place, so engines need the same order of them.

**A third tester's find.** Padded posts counted as much as plain ones. So an engine behind a proxy for small bodies lost to one that had lost the pager: of 8 pages none came, and on 0.5.0 three did.
Plain ways are now compared first. `TestAnEngineThatReachesEverySetOutdoesOneThatPassesLargerPosts` failed before that, and the finder's script now has all 8.

**What is left.** A proxy that refuses alerts by their content, or only above 4 KiB, still passes for sound.
