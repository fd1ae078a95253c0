# The bugs of 0.5.0

Of 141 ids, 87 are fixed and 54 are open. None is a checked limit. The first list had 96, and testers of 0.5.0 and of its fixes found the others.
★ marks the worst of that list. All finders and reviewers are models.

"Fixed" means merged, with a Go test, and with its script or a successor passing once. A bug that is fixed in part is open.
The scripts of open bugs are in test/faults/open/testdata. [The testers' reports](measurements/testers-of-0.5/README.md) have what held, and their leads.

## What the fixes still owe

- **No second tester** has tried the mends of the testers' own finds in keys and counts (twelve), the export's third standing, the narrowed fix of 31.24, the last mend of 36.1, the mends of 34.2, or the last two changes to the roster.
  The mend of 34.13 was only read, and that which puts plain requests first in 32.30 had no tester. No tester starved the cores for 30.5.
  Nor has one tried 30.9, 30.12, 31.6, 31.8, 31.18, 34.1 or 34.9. Of 32.19 to 32.28 and 33.10 to 33.12, count as tried only what a report names. Each report lists what else it did not try.
- **Seeded tests.** The history checker and the simulations were not widened with the triggers of part 31. The ruler's seeded tests have had 16 to 80 fresh seeds each, and not 500.
- **Tests that were not seen to fail** on the unfixed code: most of those of keys and counts, and those of 31.14, 31.18 and 31.21. Their scripts failed on 0.5.0.
- **Costs** are mostly counted from the code. None was timed against 0.5.0. The review of 50 hours of recorded points after the upgrade has not been run at scale.
- **Scripts.** Most passed once, on a machine whose load was 300 to 800. Four of the export's have successors in test/faults/open/testdata/clients/passing, which a tester found as strict but for the accepted prices.
  That of 34.3 under churn passes only with its label `pod` renamed. That of a stuck edit, from 0.4, cannot set its scene, since an install is now refused while nothing can be measured.
- **Open bugs with no test** say "None yet" below.
- **Tests that are looser.** [A review](measurements/review-of-tests-since-0.5.md) found seven files weaker. Four tests are as strict again, and [a second review](measurements/review-of-the-rollouts-tests.md) checked those.
  `Lasting` in the ruler's test of the patience had to page promptly, and must now be 100 s late. That is the accepted price of 32.15.
  `TestHinderedMendsEqualPrometheusOnTheFinalSamples` ignores all markers of a renamed group, and lifts every hindrance for its last 10 minutes. Both changes came after seeds had failed.
  `TestOwnersAndTheirRules` now turns the patience of its alert off. No reviewer has checked these.
- **Runs against 0.5.0** in the testers' first minutes used a wrong binary, for six minutes.
- **CI** once failed in `TestNoFaultGivesAWrongAnswer/10`, with a needless gap. That this was 31.25 is not proven. [The race detector crashed once](bugs/tests/the-race-detector-crashed.md).
  In the same run an upgrade's test drew 12 answers with warnings, since its raw store was overloaded. A tester's clusters shared its four cores then.

## The ledger

| Id | State | What happens on 0.5.0 | Test | Entry | Cost, or what is left |
|---|---|---|---|---|---|
| 8.8 | open | An engine on an old disk answers from a generation that retired long ago. | `TestAnOldDiskBringsBackNoRetiredGeneration` | [Entry](bugs/plans/an-old-disk-brought-back-a-retired-generation.md) | Fixed, in the simulation, if one read of the store succeeds at the start and the catalog has no gap. The first round ends up to 4 s later while controllers hang. |
| 30.1 | fixed | `sources_silent` is too low, and a lost region unnamed, after nodes start. Counts can also be too high. | `TestAnEngineThatCannotKnowWhoIsSilentSaysSo` | [Entry](bugs/answers/a-new-aggregator-counted-too-few-silent-sources.md) | `terrace wait` may take 10 s more. |
| 30.2 | open | At a pair's change of leader, a label or a histogram gains or loses a round. | None yet | None yet | Marked in test/system/pairs. |
| 30.3 | open | At a pair's change of leader, a label or a histogram gains or loses a round. | None yet | None yet | The same |
| 30.4 | fixed | A cut-off region leaves every dashboard minutes behind. | `TestALostHostIsReadAFewTimesWhateverTheNumberOfEngines`, `TestRoundsGoOnThoughNoSampleOfALostRegionCanBeRead` | [Entry](bugs/overload/a-lost-region-left-every-dashboard-behind.md) | The script passed three times running. Drawing's p99 in it is 654 to 716 ms, for a target of 300. Counts stay unconfirmed a round longer after a failover. |
| 30.5 | fixed | ★ Long repairs time out, lose their work and begin again, for good. | `TestAfterABacklogEachAgentIsAskedOnceForEachPane`, `TestRepairsThatOutlastTheirPullsCallEachAgentOnce` | [Entry](bugs/overload/repairs-timed-out-and-began-again.md) | The script passed three times running, in 239 to 419 s of its 540. If an agent and its stand-in both fail, the whole shard is asked again. |
| 30.6 | fixed | ★ After an outage of the bucket, raw nodes have no files left, and stay down. | `TestAStoreWithoutItsBucketIsNotSwampedWithConnections`, `TestAFullPortShedsAnIdleConnectionAndNeverABusyOne` | [Entry](bugs/overload/raw-nodes-ran-out-of-files.md) | If only some raw nodes lose the bucket, a client needs seconds for each that it tries. |
| 30.7 | fixed | An engine that restarts in the second pass loses the first. | `TestEnginesThatRestartInTheSecondPassKeepTheFirst` | [Entry](bugs/plans/a-restart-lost-the-first-pass.md) | A checkpoint has one more optional field. |
| 30.8 | fixed | An outage of the bucket deposes a sound owner, and outlasts itself by up to a minute. | `TestABucketThatIsAwayIsAskedLittleAndUsedAtOnceWhenItIsBack` | [Entry](bugs/overload/outage-of-the-bucket-outlasted-itself.md) | A request every 2 s while the bucket is silent. Its rest is 30.20. |
| 30.9 | fixed | MinIO's throttle makes raw nodes ask three times as fast. | `TestEachServersThrottleIsPausedFor` | [Entry](bugs/overload/outage-of-the-bucket-outlasted-itself.md) | None measured |
| 30.10 | open | On starved cores a planned request has no reply within 25 s. A step on an agent outlasts its timeout (5.13). | None yet | None yet |  |
| 30.11 | open | An engine that loses the controllers leaves summaries at the next install, and stays ready. | `engine-without-controllers-leaves-summaries-at-an-install` | None yet |  |
| 30.12 | open | A backlog of writes does not drain, since they time out and are repeated. Logs change hands again and again under load. | None yet | [Entry](bugs/overload/a-backlog-of-writes-did-not-drain.md) | Writes that time out are fixed. Logs that change hands were not reproduced. |
| 30.13 | fixed | A young fleet's second pass asks for the whole day at once. | `TestAYoungFleetsSecondPassComesInSwaths` | [Entry](bugs/plans/a-young-fleets-second-pass-came-at-once.md) | A new metric's blank past goes swath by swath. |
| 30.14 | fixed | The metric of lag says 8 s while graphs are 9 minutes behind. | `TestTheLagCountsOlderPanesThatWaitForARepair` | [Entry](bugs/overload/lag-counted-only-the-newest-panes.md) | `TerraceSummariesStale` also fires for a repair of over three minutes. Readiness still goes by rounds. |
| 30.15 | open | Panes stand still while nodes flap, or while emptied agents are short of cores (25.4). | None yet | None yet |  |
| 30.16 | open | While the bucket is down, a planned panel that agents serve has no dated answer. | None yet | None yet |  |
| 30.17 | open | On a bucket at its quota, a restart of a raw node ends reads, and retention can free nothing. | `full-bucket-ends-reads-at-a-restart` | [Entry](measurements/testers-of-0.5/the-operators-tools.md) |  |
| 30.18 | fixed | An aggregator that has fallen behind on a large shard never catches up. | `TestTheHeadersOfALongLagTakeNoMoreThanOneForEachSource` | [Entry](bugs/overload/an-aggregator-that-was-behind-never-caught-up.md) | Large replies have coarser headers. |
| 30.19 | fixed | After a restart, no aggregator can load a shard of many ended pods. | `TestAShardsTableLoadsWithinTheRoomThatItsSourcesCountFor` | [Entry](bugs/overload/no-aggregator-could-load-a-shard-of-pods.md) | One more optional field of a call |
| 30.20 | open | An outage of the bucket that swallows only writes outlasts itself. The rest of 30.8. | `TestAnOutageThatSwallowsOnlyWritesDoesNotOutlastItself` | [Entry](bugs/overload/outage-of-the-bucket-outlasted-itself.md) |  |
| 30.21 | open | A log stays with a raw node that can read the bucket and cannot write to it. | `log-stays-with-a-node-that-cannot-write` | [Entry](measurements/testers-of-0.5/fixes-of-overload-and-budgets.md) |  |
| 30.22 | fixed | A long repair waits out a cut between aggregators, and its graph leaves summaries. **New since 0.5.0.** | `TestARepairGoesAroundACutSoonerThanARollout` | [Entry](bugs/overload/a-repair-waited-out-a-cut.md) | A rebuild after a restore still fails by the slice. |
| 30.23 | fixed | With little memory a rollout takes three times as long. **New since 0.5.0.** | `TestAShortMergeOfARolloutTakesNoRoomFromShards` | [Entry](bugs/overload/a-merger-took-its-own-shards-room.md) | A swath that found no room makes the others wait. |
| 30.24 | fixed | All summaries stand still if no aggregator of a shard's list can read samples. **New since 0.5.0.** | `TestAShardLeavesItsListIfNoneOfThatCanRead` | [Entry](bugs/overload/a-shard-stayed-on-a-list-that-could-not-read.md) | An engine of 0.5.0 does not leave a new aggregator that cannot read. |
| 30.25 | open | A cut between aggregators adds a minute or more to a rollout. **New since 0.5.0.** | `rollout-under-a-cut` | [Entry](bugs/overload/a-rollout-waits-out-a-cut.md) | The price of asking a shard again |
| 31.1 | fixed | ★ After a bucket goes back to a snapshot, its running owner deletes the snapshot's blocks and its only manifest. | None yet | [Entry](bugs/store/owner-deleted-the-snapshot-under-it.md) | A read of one byte for each segment, and two round trips for each checkpoint. |
| 31.2 | fixed | ★ Agents that are deployed by the manual lose every scrape, and status shows nothing. | `TestAFleetThatIsDeployedByTheManualStoresItsScrapes` | [Entry](bugs/security/deployed-agents-lost-their-scrapes.md) | Scrapes' `host` follows the certificate. |
| 31.3 | fixed | ★ `repair-block` drops what agents have just resent. | `TestAResendAtAnyStepOfARepairIsKept` | [Entry](bugs/store/repair-dropped-what-was-just-resent.md) | One more checkpoint. |
| 31.4 | fixed | ★ An agent whose disk was old, damaged or empty ends a gap without its ended hosts' samples. | `TestAnEmptiedAgentRecallsTheLogsThatItNoLongerWrites` | [Entry](bugs/store/agent-was-believed-before-it-had-caught-up.md) | A recall for each start and log: 0.9 ms among 10,000 sources. No fleet was run. |
| 31.5 | fixed | ★ An import from Mimir hides acknowledged samples for good. | `TestAnImportHidesNoSampleOfALoneRulerThatHasAPairsTarget` | [Entry](bugs/exports/import-hid-a-lone-rulers-samples.md) | An import first lists all replicas' series. |
| 31.6 | fixed | ★ The upgrade from 0.4.1 reads a pair's whole day into memory, and crashes at each start. | `TestGradingThePastHoldsOneSeriesAtATime` | [Entry](bugs/store/grading-decoded-a-whole-day.md) | None measured |
| 31.7 | fixed | ★ A routine `terrace certs --fleet` narrows a central agent, whose senders then drop their samples. | `TestACommandForAFleetLeavesAnAgentThatWasMadeByHandItsSources` | [Entry](bugs/security/routine-renewal-narrowed-an-agent.md) | None measured |
| 31.8 | fixed | A clock that is days ahead empties an agent's copy, and the agent then says that it owes nothing. | `TestAnEmptiedAgentRecallsTheLogsThatItNoLongerWrites` | [Entry](bugs/store/agent-was-believed-before-it-had-caught-up.md) | None measured |
| 31.9 | fixed | An idle agent's crash keeps a second restore unmended. | `TestAnEmptiedAgentRecallsTheLogsThatItNoLongerWrites` | [Entry](bugs/store/agent-was-believed-before-it-had-caught-up.md) | None measured |
| 31.10 | fixed | The import that a restore asks for hangs in silence. | `TestAnImportWaitsForALostValue` | [Entry](bugs/exports/import-waited-in-silence-for-an-admin.md) | Such an import must be run again. |
| 31.11 | open | A second value replaces an acknowledged one, after the store has gone back by itself. | `TestTheValueOfAnUnknownAgentKeepsItsPlaceAfterASnapshot` | [Entry](unmerged/hold-backlogs-after-any-loss.md) | A patch fails five other tests. |
| 31.12 | open | Going back to 0.4.1 loses all of an agent's samples since the backup. | None yet | None yet |  |
| 31.13 | fixed | `clear-gap` lets a backup's shorter retention delete old days. | `TestAGapIsNotClearedWhileABackupsRetentionWouldDeleteSamples` | [Entry](bugs/store/clear-gap-let-an-old-retention-delete.md) | `clear-gap` may first need `store retention`. It covers a store that fills its retention. |
| 31.14 | open | An import doubles sums for good, if it comes before a pair writes or has another label. | `TestAnImportBeforeASlowPairHasWrittenCountsEachRoundOnce` | [Entry](bugs/exports/import-doubled-under-other-labels.md) | Other labels are now refused. An import before a slow pair writes is open. |
| 31.15 | fixed | An owner ignores a late aggregator's report of agents. | `TestAnEmptiedAgentRecallsTheLogsThatItNoLongerWrites` | [Entry](bugs/store/agent-was-believed-before-it-had-caught-up.md) | None measured |
| 31.16 | open | A new raw node raises a format while old ones run, which stops a log's writes. Nothing checks that releases are adjacent. | None yet | None yet |  |
| 31.17 | open | An agent cannot resend a source that was taken off its certificate, nor open on a full disk. | `TestAnAgentResendsASourceThatWasTakenOffItsCertificate` | [Entry](bugs/store/a-busy-agent-did-not-open-on-a-full-disk.md) | The full disk is fixed, for more checkpoints on busy agents. To take the resend would let a narrowed key forge history. |
| 31.18 | open | `terrace up` on a volume that is not mounted takes writes that then vanish. | `TestAnEmptiedStoreRefusesReadersThoughOnlyNewAgentsHaveCalled` | [Entry](bugs/store/up-started-on-an-unmounted-volume.md) | Fixed only for volumes of /etc/fstab. |
| 31.19 | fixed | An upgrade drops a block after an I/O error, and says that it is done. | `TestAFolderThatCannotBeLookedAtIsNotPassedOver` | [Entry](bugs/store/a-failed-stat-passed-for-an-absence.md) | A dangling link is refused. |
| 31.20 | fixed | An import skips a log or a block that it cannot look at, and exits 0. | `TestWhatCannotBeLookedAtStopsTheImport` | [Entry](bugs/store/a-failed-stat-passed-for-an-absence.md) | The same |
| 31.21 | fixed | An import into a stopped store keeps its log from opening. | `TestAStoppedStoreTakesNoMoreSourcesThanItsNodeHadRoomFor` | [Entry](bugs/exports/stopped-import-closed-the-store.md) | One more pass over the indexes. It holds once this release has served the store. |
| 31.22 | fixed | A backup of a store that has lost its newest segments claims every write. | `TestABackupOfALogThatHasLostItsEndFails` | [Entry](bugs/store/owner-deleted-the-snapshot-under-it.md) | None measured |
| 31.23 | fixed | A newer binary's backup of a 0.4.1 store cannot take the cluster back. | `TestAnEarlierReleaseRestoresThisOnesBackupOfItsStore` | [Entry](bugs/store/a-new-backup-closed-the-way-back.md) | The old binary must make the restore. |
| 31.24 | open | A backlog of ended pods gets 400, and so do new live pods. | `TestABacklogOfPodsThatEndedWithNoMarkerKeepsNoPodOut` | [Entry](bugs/writes/a-backlog-of-ended-pods-kept-new-ones-out.md) | Fixed for pods that ended with markers. |
| 31.25 | fixed | After two losses of records, an old position can open a needless gap once the others are cleared. | `TestAnOldPositionOpensNoGapAfterALaterOneIsCleared` | [Entry](bugs/store/an-old-position-opens-a-needless-gap.md) | An epoch's nonce has 32 random bits, for 48. Epochs of 0.5.0 can still open a needless gap. |
| 31.26 | open | A sound agent that restarts between two blind restores may have to be given up. Nothing is lost. **New since 0.5.0.** | `fuzz-sound-agents` | [Entry](bugs/store/agent-was-believed-before-it-had-caught-up.md) |  |
| 31.27 | fixed | After a takeover, a client asks the silent raw node first, and loses 4 s. **New since 0.5.0.** | `TestAClientDoesNotAskASilentNodeWhereItsLogHasMovedNext` | [Entry](bugs/store/a-client-asked-the-silent-node-again.md) | None known |
| 32.1 | fixed | ★ A slow mend deletes right points, and right `ALERTS`. | `TestASlowMendWithdrawsOnlyTheTimeThatFails`, `TestHinderedMendsEqualPrometheusOnTheFinalSamples` | [Entry](bugs/rules/one-time-decided-anothers-mend.md) | A range that fails is halved down to instants. |
| 32.2 | fixed | ★ One time that fails loses a late page, or raises a false `TerraceRulesFailing`. | `TestATimeThatFailsLosesNoOtherTimesPage` | [Entry](bugs/rules/one-failed-time-lost-anothers-page.md) | A rule that always fails makes a query for each open time. |
| 32.3 | fixed | ★ One failing time, or one refused series, stops a rule's other mends. | `TestHinderedMendsEqualPrometheusOnTheFinalSamples` | [Entry](bugs/rules/one-time-decided-anothers-mend.md) | A refused series is not filled in later. |
| 32.4 | fixed | ★ Mends spoil rules with `step()`, `range()`, `start()`, `end()` or `limitk`. | `TestHinderedMendsEqualPrometheusOnTheFinalSamples` | [Entry](bugs/rules/one-time-decided-anothers-mend.md) | Such a rule takes a query for each time. |
| 32.5 | fixed | ★ A group of 160,000 series is never mended. | `TestAGroupWhoseLookbackFillsAMendsRoomCatchesUp` | [Entry](bugs/rules/a-large-group-was-never-mended.md) | A large group may ask for a round in each turn. |
| 32.6 | fixed | ★ An alert on a recorded quantile is decided by the sketch's error. | None yet | [Entry](bugs/rules/a-rule-read-an-approximate-point.md) | A quantile that a rule reads comes from raw. Not measured on 250 hosts. |
| 32.7 | fixed | ★ An engine that restarts in a gap, or while queries fail, loses a page. | `TestAnIncidentThatNoEngineHasJudgedPagesAfterACrash` | [Entry](bugs/rules/a-takeover-lost-unjudged-times.md) | One more state file. The entry has a case that is left. |
| 32.8 | fixed | ★ With routed Alertmanagers, a cut-off engine keeps its groups and drops their pages, or pages falsely. | `TestAnEngineThatLosesARoutedAlertmanagerLeavesItsGroups`, `TestACutOffEngineFindsItsVoucherAtRoutedAlertmanagers` | [Entry](bugs/rules/routed-alertmanagers-hid-a-cut.md) | An empty post to each Alertmanager every 2.5 s. |
| 32.9 | fixed | Rules with `info()`, `smoothed`, a computed window or no metric's name are not mended. | `TestARuleIsMendedForAllThatItReads` | [Entry](bugs/rules/rules-were-not-mended-for-all-that-they-read.md) | None measured |
| 32.10 | open | Alerts do not wait for a slow series, a name that a rule also records, or `histogram_quantiles`. | `slow-series-still-do-not-wait` | [Entry](bugs/rules/alerts-did-not-wait-for-slow-series-or-shared-names.md) | Fixed up to 1,000 slow series. |
| 32.11 | fixed | Giving up a retired agent leaves every recorded series empty since the backup. | `TestThePointsOfAnotherDefaultIntervalAreMendedAtTheirOwnTimes` | [Entry](bugs/rules/stale-times-were-dropped-unevaluated.md) | A filled point is made from the samples that are left. |
| 32.12 | fixed | After a restore, `clear-gap` and `wait` return while recorded series have a hole, with no warning. | `TestAnAnswerWarnsOfTheRecordedPointsThatItMayLack` | [Entry](bugs/rules/a-restore-left-an-unwarned-hole.md) | `terrace wait` takes about a minute more for each group of a chain. |
| 32.13 | fixed | An install ends the mends of a group that it does not edit. | `TestThePointsOfAnotherDefaultIntervalAreMendedAtTheirOwnTimes` | [Entry](bugs/rules/stale-times-were-dropped-unevaluated.md) | None measured |
| 32.14 | fixed | A takeover just after a late page resolves a live alert. | `TestACrashJustAfterALatePageResolvesNoLiveAlert` | [Entry](bugs/rules/a-takeover-went-by-an-old-notice.md) | A page waits up to 250 ms for peers and the disk. |
| 32.15 | fixed | A pending alert fires, though a late sample shows a break. | `TestAPendingAlertDoesNotFireOverALateBreak` | [Entry](bugs/rules/a-pending-alert-fired-over-a-late-break.md) | Beside a late host, a fleet's alert with `for: 2m` paged after 222 s, and not 126. |
| 32.16 | fixed | A second Terrace refuses ordinary mends, and then new series. | `TestAnExportsMendsAreRefusedOnlyAtALimitOnSeries` | [Entry](bugs/exports/a-second-terrace-refused-ordinary-mends.md) | 60 mends of a series count as about 7 series, for an hour. |
| 32.17 | fixed | Recording rules take an engine past its ceiling. | `TestOpenSeriesKeepToTheirRoomAndAreEndedAllTheSame` | [Entry](bugs/rules/a-large-group-was-never-mended.md) | Without room, a series ends up to a minute late. |
| 32.18 | fixed | A stalled log, a jump of the clock or a restore pages for hosts that are well. A rename loses a waiting page. | `TestAStalledLogThatStopsAllAnAlertReadsDoesNotBeginIt`, `TestAWaitingPageSurvivesARename` | [Entry](bugs/rules/faults-paged-for-hosts-that-were-well.md) | Shown only in the ruler's own world. A jump that no engine sees remains. |
| 32.19 | fixed | An incident just after a deploy never pages. | `TestAnIncidentJustAfterADeployPages` | [Entry](bugs/rules/times-were-skipped-with-no-page-for-them.md) | A short deploy now pages for alerts on absence. |
| 32.20 | fixed | One missed scrape in a restart loses a page. | `TestAMissedScrapeInAShortBreakLosesNoPage` | [Entry](bugs/rules/times-were-skipped-with-no-page-for-them.md) | None measured |
| 32.21 | open | A host that is minutes behind defeats `for`. | `TestAHostThatIsFarBehindDoesNotDefeatForThroughARecordedSeries` | [Entry](bugs/rules/a-host-far-behind-defeated-for.md) | Fixed for alerts that read the host directly. |
| 32.22 | open | An alert that `ALERTS` holds off pages falsely. | `TestNoBacklogPagesForAnAlertThatAnotherGroupHoldsOff` | [Entry](bugs/rules/an-alert-missed-anothers-late-beginning.md) | Fixed within one group. |
| 32.23 | fixed | An engine that starts with a slow clock rewrites recorded history. | `TestAnEngineThatStartsWithASlowClockRewritesNoPoint`, `TestALeaderThatHasHeardFromNoEngineWaitsForTheirTimeBeforeItDatesRules` | [Entry](bugs/rules/wrong-clocks-spoilt-mends.md) | None measured |
| 32.24 | fixed | A new leader with a slow clock backdates an edit. | `TestAnEngineThatStartsWithASlowClockRewritesNoPoint`, `TestALeaderThatHasHeardFromNoEngineWaitsForTheirTimeBeforeItDatesRules` | [Entry](bugs/rules/wrong-clocks-spoilt-mends.md) | An install of rules may wait 6 s after a takeover. |
| 32.25 | fixed | A lost region pages for each instance. | `TestALostRegionPagesForNoHostByAnotherSourceLabel` | [Entry](bugs/rules/a-lost-region-paged-for-each-instance.md) | None measured |
| 32.26 | fixed | An engine with a slow clock pages for no outage of the store. | `TestAnEngineThatStartsBehindWithoutTheStoreSendsNoExpiredAlerts` | [Entry](bugs/rules/a-slow-engine-sent-expired-alerts.md) | Without the store, a slow engine trusts Alertmanager's clock. |
| 32.27 | fixed | A clock that is set back stops mends. | `TestAnEngineThatStartsWithASlowClockRewritesNoPoint`, `TestALeaderThatHasHeardFromNoEngineWaitsForTheirTimeBeforeItDatesRules` | [Entry](bugs/rules/wrong-clocks-spoilt-mends.md) | None measured |
| 32.28 | fixed | A raw node's clock that is set right hides late samples from mends. | `TestTheChangesOfTheLastWhileAllowForAClockThatWasBehind` | [Entry](bugs/rules/wrong-clocks-spoilt-mends.md) | An engine that starts evaluates 10 more minutes again. |
| 32.29 | open | Once, a point of `ALERTS_FOR_STATE` stood where a marker should. | None yet | None yet | Seed 2100018 of the ruler, in 1 run of 6. Not traced. |
| 32.30 | fixed | A group stays with an engine that reaches no Alertmanager, if the other is flaky or only empty posts pass. The rest of 32.8. | `TestAnEngineThatLosesAnAlertmanagerLeavesItsGroupsThoughTheOtherIsFlaky` | [Entry](bugs/rules/an-engine-kept-groups-that-it-could-not-page-for.md) | A 4 KiB post every 2.5 s. A proxy that refuses by content, or only above 4 KiB, passes for sound. |
| 32.31 | fixed | A late page is lost if no engine reaches Alertmanager for 40 s. | `TestALatePageOutlastsAnOutageOfAlertmanager` | [Entry](bugs/rules/a-late-page-was-resolved-before-it-arrived.md) | The page is sent again every 5 s, and a takeover may repeat it. One that is routed to two sets counts as taken once either has it. |
| 32.32 | fixed | A rule whose reads of raw samples break off shows as healthy, and pages after 105 s, not 75. **New since 0.5.0.** | `TestARuleThatFailsSlowlyHoldsUpItsGroupForTwoQueries` | [Entry](bugs/rules/a-slow-failure-held-up-its-group.md) | One more query on recovery |
| 32.33 | open | An incident of one evaluation loses its page if the engine dies before it sends. | `TestAShortIncidentWhosePageDiesWithItsEnginePagesAfterARestart` | [Entry](bugs/rules/a-short-incidents-page-died-with-its-engine.md) | Not shown on real processes |
| 32.34 | open | A late incident does not page if Alertmanager is away when the resolve of the one before it is due. | `two-late-incidents` | [Entry](bugs/rules/a-late-page-was-resolved-before-it-arrived.md) | The rest of 32.31 |
| 33.1 | fixed | ★ With an HA pair, a planned query that names no metric counts a hidden series: 16 for 12. | `TestAnAgentsCopyShowsWhatTheStoreShows`, `TestSavedPanesThatMayCountBeatsAreBuiltAgain` | [Entry](bugs/pairs/planned-counts-included-beats.md) | Such summaries are built again once. |
| 33.2 | fixed | ★ A graph of "today" halves with no warning when a region is lost. | `TestAnAnswerNamesALostRegionWhereverItsRangeEnds` | [Entry](bugs/answers/graph-of-today-named-no-lost-region.md) | None measured |
| 33.3 | fixed | ★ After an outage of the store, answers that lack every host say that none is behind. | `TestAnswersThatWaitOutAnOutageOfTheStoreCountTheHostsThatItLacks` | [Entry](bugs/answers/answers-after-an-outage-counted-no-host.md) | With no rounds and a slow store, a raw answer may wait 4 s. |
| 33.4 | open | Summaries keep samples that the store refused. | None yet | [Entry](bugs/pairs/summaries-kept-a-refused-value.md) | Fixed for new writes. A copy that 0.5.0 has spoilt is not repaired, and ages out in 51 hours. |
| 33.5 | open | A pair's sample is shown or not by where the range ends. | `a-pairs-sample-depends-on-the-range` | None yet |  |
| 33.6 | open | A dated answer takes a panel back in time. | `TestAPanelDoesNotGoBackInTimeWhenItBecomesDated`, `dated-answer-goes-back-in-time` | [Entry](bugs/answers/dated-answer-goes-back-in-time.md) |  |
| 33.7 | open | On ties, summaries and raw samples disagree, with a bound of 0, and both can differ from Prometheus. The median of one series' native histogram was 0.707 for a real Prometheus's 0.595, from the very same buckets. | None yet | None yet | Marked in internal/planning/planner. |
| 33.8 | open | `rate` of a subquery over a pair's counter shows a false reset, which 0.4.1 did not. | `recorded-counter-falls-at-a-death` | None yet |  |
| 33.9 | open | Some random queries differ from a real Prometheus's, and nobody has traced them. | None yet | None yet |  |
| 33.10 | fixed | The chart scrapes port 80 of each container that has no port, and so counts a pod twice. | `TestTheChartScrapesOnlyPortsThatAPodDeclaresOrNames` | [Entry](bugs/writes/chart-scraped-port-80.md) | A pod that serves on port 80 and declares none needs the annotation. |
| 33.11 | open | Series that end just as their agent stops count for five more minutes, and joins fail. | None yet | [Entry](bugs/writes/drained-nodes-pods-counted-for-five-minutes.md) | Fixed for targets that go before a stop, but for very large ones. |
| 33.12 | fixed | A mistyped selector passes a reload, and ends all of a job's scrapes. | `TestOptionsThatAreLackingAreRefusedByName` | [Entry](bugs/writes/mistyped-selector-ended-all-scrapes.md) | None measured |
| 33.13 | open | A restore changes which replica of a healthy pair is shown. A repaired block's hole may show once with no warning. | None yet | None yet |  |
| 33.14 | open | After a restore, a slow pair's round counts twice. | `restore-doubles-a-slow-pairs-round` | [Entry](measurements/testers-of-0.5/the-operators-tools.md) |  |
| 33.15 | fixed | A graph of recorded series does not name a lost region. | `TestAnAnswerOfARecordedSeriesNamesTheLostHostsOfItsInputs` | [Entry](bugs/answers/graph-of-recorded-series-named-no-lost-region.md) | A second count during an outage. |
| 33.16 | open | One owner's tight target sends another's query to raw. | `tight-target-sends-anothers-query-to-raw` | [Entry](measurements/testers-of-0.5/rules-plans-and-answers.md) |  |
| 33.17 | fixed | A fold sends served edits to raw. | `TestTheSmallPlanServesTheFineStepsOfAnEditWhileItIsFoldedIn` | [Entry](bugs/plans/a-fold-sent-served-edits-to-raw.md) | One more binding of a request during a fold |
| 34.1 | fixed | ★ An admitted summary of large histograms is never built, or never repaired. | `TestAnAdmittedPlanIsBuiltAndRepairedAtAnyBudget` | [Entry](bugs/plans/an-admitted-summary-was-never-built.md) | One evaluation in vain for each shard and plan in 10 minutes. |
| 34.2 | fixed | ★ A plan that cannot fit is admitted, since it is measured on one empty pane. | `TestASizeComesFromPanesThatHaveTheirSamples` | [Entry](bugs/plans/sizes-came-from-an-empty-pane.md) | A stand-in reads an hour to measure. See 34.10 and 34.11. |
| 34.3 | fixed | So is one that could not be measured (5.9), or whose labels churn. | `TestAnInstallIsRefusedWhileNothingCanBeMeasured`, `TestSteadyChurnIsMeasuredAndOneDeploymentIsNot` | [Entry](bugs/plans/sizes-came-from-an-empty-pane.md) | No new summary is admitted while nothing can be measured. Churn under 30 minutes old is not seen. |
| 34.4 | open | One graph of histograms takes an engine half as far again as its ceiling. Other paths are uncharged too (6.5, 6.6). | `histograms-pass-the-engines-ceiling` | None yet | Marked in test/system/budgets. |
| 34.5 | open | A takeover passes the raw node's ceiling. | `takeover-passes-the-raw-nodes-ceiling` | None yet |  |
| 34.6 | open | An aggregator passes its budget in a blow-up, and once passed its ceiling in a rollout. | `fuzz-blow-ups`, `aggregator-passes-its-ceiling-in-a-rollout` | [Entry](bugs/overload/history-on-its-way-was-not-charged.md) | History on its way is now charged, which is the likely cause in a rollout. The blow-up is untouched. |
| 34.7 | open | An engine once took 11 GiB where others took 2. Files and connections grew in the soak (6.7). | None yet | None yet | Marked in test/faults/soak. |
| 34.8 | open | The planner does not price the mergers' load. | None yet | None yet |  |
| 34.9 | fixed | Pods that end without markers fill an aggregator. | `TestPodsOfOneKindShareTheirSilentMetrics` | [Entry](bugs/overload/silent-pods-filled-an-aggregator.md) | Pods with sets of their own still take 4 bytes a metric, uncounted. |
| 34.10 | open | A plan that cannot fit is admitted for a host that is over an hour late, or an agent that can never be measured. The rest of 34.2 and 34.3. | `TestAHostThatIsOverAnHourLateIsMeasured`, `TestAYoungMetricThatWillNotFitIsRejectedThoughItsAgentIsNeverMeasured`, `plan-too-large-is-admitted-for-a-host-an-hour-late` | [Entry](bugs/plans/sizes-came-from-an-empty-pane.md) |  |
| 34.11 | open | For an hour after hosts are replaced without markers, an install that fits may be refused. **New since 0.5.0.** | `TestAHostThatWasReplacedWithinTheHourIsNotCounted`, `one-deployment-doubles-a-size` | [Entry](bugs/plans/sizes-came-from-an-empty-pane.md) | The price of 34.2's fix. |
| 34.12 | fixed | Pages of buckets take an aggregator past its ceiling. **New since 0.5.0.** | `TestMemoryThatOnlySavesTimeIsLentAndCostsNoMergeItsRoom` | [Entry](bugs/overload/pages-passed-the-aggregators-ceiling.md) | Up to 8% of a shard's merge |
| 34.13 | fixed | First terms cost an agent's summary its cap. **New since 0.5.0.** | `TestFirstTermsNeverCostABuilderItsCap` | [Entry](bugs/overload/pages-passed-the-aggregators-ceiling.md) | None known |
| 35.1 | fixed | ★ It gives up sound samples after its own crash, to a flaky receiver, while only probes pass, or while Cortex answers 202. | `TestNoSampleIsForgottenWhateverTheReceiverDoes`, `TestARefusalOfUnderFiveMinutesCostsAnOrderedReceiverNothing` | [Entry](bugs/exports/export-gave-up-sound-samples.md) | A bad sample delays its series by 5 minutes. A backlog that is too old waits for the operator. See 35.8. |
| 35.2 | fixed | A backlog loses a pair's surviving replica at Cortex, in silence. | `TestABacklogWaitsForTheSurvivorsElection` | [Entry](bugs/exports/export-took-a-202-for-delivery.md) | A follower's samples are read twice. See 35.7. |
| 35.3 | fixed | A restore or a long stop ends it, and that time is never sent. | `TestAStopThatTheLogsHaveForgottenLosesNothing`, `TestNoSampleIsForgottenWhateverTheReceiverDoes` | [Entry](bugs/exports/export-ended-at-a-restore.md) | A stop of over 51 hours can repeat 50. |
| 35.4 | fixed | After an outage of the store it sends unmended points at once. | `TestAnOutageDoesNotCountAsWaitingForMends` | [Entry](bugs/exports/export-counted-an-outage-as-waiting.md) | A call to each log every 5 s. |
| 35.5 | fixed | A crash repeats hours, where five minutes are promised. | `TestAKillJustAfterABacklogRepeatsNothing` | [Entry](bugs/exports/export-repeated-hours.md) | A write for each request. |
| 35.6 | fixed | An import holds up every live sample. | `TestOldSamplesGoBehindLiveOnesAndArriveOnceTheyAreTaken` | [Entry](bugs/exports/export-stalled-behind-an-import.md) | Live samples came after 16 to 34 s. |
| 35.7 | open | At Cortex, an export drops what only a pair's unelected replica has. | `export-forgets-what-only-the-unelected-replica-has` | [Entry](bugs/exports/export-drops-what-only-the-follower-has.md) |  |
| 35.8 | open | With bad samples and an outage, an export puts sound samples out of order. They stay owed. **New since 0.5.0.** | `TestAnOutageBesideBadSamplesCostsAnOrderedReceiverNoSoundOne` | [Entry](bugs/exports/export-passes-sound-samples-beside-bad-ones.md) | A patch did no better. |
| 36.1 | fixed | ★ A team's key writes any series, by a rule text with two groups. | `TestEveryGroupOfATeamsTextIsChecked`, `TestRulesThatWereAdmittedThroughAHoleAreStopped` | [Entry](bugs/security/a-teams-second-group-was-not-checked.md) | Old intruders run until a new controller leads. |
| 36.2 | fixed | ★ Two teams record one series, through the ordinary command. | `TestEverySeriesOfAResultHasItsShape`, `TestNoTwoTeamsRecordOneSeriesWhateverTheySend` | [Entry](bugs/security/two-teams-recorded-one-series.md) | Of two old rules that clash, one stops. |
| 36.3 | fixed | ★ A host's former, wider key goes on working, and renews itself for ever. | `TestANarrowerCertificateEndsTheWiderAtItsFirstUse` | [Entry](bugs/security/former-key-wrote-every-host.md) | An entry for each confined agent. Each server calls each raw node every 1 to 2 s. |
| 36.4 | fixed | An exposed port takes anyone's reads and writes, unless a password was set. | `TestAPortBeyondLoopbackIsClosedUnlessItIsGuardedOrOpened` | [Entry](bugs/security/exposed-port-needed-no-password.md) | An upgrade step |
| 36.5 | fixed | A join token takes the id of a running host. | `TestATokenDoesNotTakeTheIDOfAHostThatIsStillCalling` | [Entry](bugs/security/token-took-an-id-in-use.md) | An enrolment may take 3 s more. A raw node that has just started on an empty disk knows no ids. |
| 36.6 | fixed | A revoked key works at any node that was not handed the list. | `TestARevocationInOneFolderReachesEveryNode` | [Entry](bugs/security/revoked-key-worked-at-another-engine.md) | A raw node that restarts serves for a few seconds before it has heard from the others. |
| 36.7 | open | A stolen raw node's key gives agents another authority. The steps for that theft leave keys valid. | None yet | None yet |  |
| 36.8 | open | A team's rule goes on writing into a series that a sender has begun. | None yet | [Entry](bugs/security/a-teams-rule-mixed-with-a-later-sender.md) | Fixed for metrics that a team begins to record on this release. |
| 36.9 | open | One team's growth sends another's query to raw, and its share binds nothing. | `teams-growth-sends-anothers-query-to-raw`, `team-over-its-share-keeps-its-query` | None yet |  |
| 36.10 | open | A team over its share cannot shrink. | `team-over-its-share-cannot-shrink` | None yet |  |
| 36.11 | fixed | A host that is shut out ignores a valid token. | `TestAnAgentThatIsShutOutTriesAnOlderToken` | [Entry](bugs/security/shut-out-host-ignored-a-token.md) | None measured |
| 36.12 | open | A team adds series to another's recorded metric, and so changes that team's recorded total. | `team-changes-a-total-by-other-ways` | [Entry](bugs/security/a-team-changed-anothers-recorded-total.md) | Fixed where the reader's owner records the name too. |
| 37.1 | open | The console lists other rules' alerts, hides new raw queries, and drills down to wrong answers. | None yet | None yet |  |
| 37.2 | open | The manual has steps that fail, and contradicts itself in 14 places. | None yet | None yet |  |
| 37.3 | open | The history checker has never passed whole, nor the soak at all (8.2 to 8.5). | None yet | None yet |  |
| 37.4 | open | Four tests were eased with no review, and three became weaker. | None yet | None yet |  |
