# Bugs: rules and alerts

Whatever an entry's title says, only the bugs in [the known issues](../../../docs/known-issues.md) are still open.

- [A clock that was set right left rules stopped (17.5)](a-clock-that-was-set-right-stopped-rules.md)
- [A comment, a new folder or another rule's label resolved alerts (4.6)](a-comment-resolved-alerts.md)
- [A crashed engine paged for an alert that it had resolved (11.7)](a-crashed-engine-paged-again.md)
- [A cut-off engine reopened resolved alerts (the rest of 4.11)](a-cut-off-engine-reopened-alerts.md)
- [A host with no `up` was held by another region's outage (11.15)](a-host-with-no-up-was-held.md)
- [Removing a namesake rule resolved an untouched alert (11.10)](a-namesake-resolved-an-alert.md)
- [A broken rule file with no `expr:` was dropped (11.12)](a-rule-file-with-no-expr-was-dropped.md)
- [A shorter interval paged for the past (11.11)](a-shorter-interval-paged-for-the-past.md)
- [A slow group stretched `for` (11.4)](a-slow-group-stretched-for.md)
- [A short stall started every `for` again (4.3)](a-stall-restarted-for.md)
- [A storm of alerts took an engine past its ceiling (6.2, 4.14)](a-storm-of-alerts-passed-the-ceiling.md)
- [A takeover repeated the resolve of a removed rule (11.6)](a-takeover-repeated-an-old-resolve.md)
- [An install with a time in the future ended the wait for backlogs (17.6)](an-install-in-the-future-ended-the-wait-for-backlogs.md)
- [An outage held the wrong hosts (15.4, the rests of 11.5 and 11.15)](an-outage-held-the-wrong-hosts.md)
- [Broken rule files were still skipped (15.5, the rest of 11.12)](broken-rule-files-were-skipped.md)
- [A dead man's switch outlived all engines (4.5)](dead-mans-switch-outlived-the-engines.md)
- [Groups missed each other's points (4.1)](groups-missed-each-others-points.md)
- [Groups ran at past times, or on the wrong engine (4.8, 4.11 to 4.13)](groups-ran-at-past-times.md)
- [Mistyped rules were dropped, and the install exited 0 (4.7)](mistyped-rules-were-dropped.md)
- [Namesake rules changed places in a takeover (the rest of 11.10)](namesakes-changed-places-in-a-takeover.md)
- [One ended series held back the pages of healthy hosts (4.2, 4.9, 4.10)](one-ended-series-held-back-pages.md)
- [Past pods stopped rules after a restart (21.9)](past-pods-stopped-rules.md)
- [Random rules, edits and faults beside Prometheus](random-rules-beside-prometheus.md)
- [Rules acted on the hole that a restore left (2.2, 2.10)](rules-acted-on-a-restored-hole.md)
- [Rules ran over a store that took no writes (17.4)](rules-ran-over-a-store-that-took-no-writes.md)
- [A stuck edit raised no alert (4.13)](stuck-edit-raises-no-alert.md)
- [Targets whose scrapes timed out were held (11.3)](timed-out-targets-were-held.md)
- [A hung log hid behind its takeovers (21.3, 22.19)](a-hung-log-hid-behind-its-takeovers.md)
- [Four seeds in which alerts differed from Prometheus's](seeds-in-which-alerts-differ.md)
- [A late end was stored at the wrong time for a moment](a-late-end-was-stored-at-the-wrong-time.md)
- [Removed rules left a marker to each other (29.6)](removed-rules-left-a-marker-to-each-other.md)
- [An incident behind a replay did not page](an-incident-behind-a-replay-did-not-page.md)
- [An alert's series ended twice after a restore](an-alert-ended-twice-after-a-restore.md)
- [A host that was far behind defeated `for` (32.21)](a-host-far-behind-defeated-for.md)
- [A large group was never mended, and recording passed the ceiling (32.5, 32.17)](a-large-group-was-never-mended.md)
- [A lost region paged for each instance (32.25)](a-lost-region-paged-for-each-instance.md)
- [A pending alert fired over a late break (32.15)](a-pending-alert-fired-over-a-late-break.md)
- [A restore left a hole in recorded series, with no warning (32.12)](a-restore-left-an-unwarned-hole.md)
- [A rule read an approximate point (32.6)](a-rule-read-an-approximate-point.md)
- [A takeover lost the times that nobody had judged (32.7)](a-takeover-lost-unjudged-times.md)
- [A takeover went by an old notice (32.14)](a-takeover-went-by-an-old-notice.md)
- [Alerts did not wait for slow series, or for names that a rule records (32.10)](alerts-did-not-wait-for-slow-series-or-shared-names.md)
- [An alert missed the late beginning of one that holds it off (32.22)](an-alert-missed-anothers-late-beginning.md)
- [Faults paged for hosts that were well, and a rename lost a page (32.18)](faults-paged-for-hosts-that-were-well.md)
- [One time that failed lost another's page (32.2)](one-failed-time-lost-anothers-page.md)
- [One time, or one series, decided another's mend (32.1, 32.3, 32.4)](one-time-decided-anothers-mend.md)
- [Routed Alertmanagers hid a cut (32.8)](routed-alertmanagers-hid-a-cut.md)
- [Rules were not mended for all that they read (32.9)](rules-were-not-mended-for-all-that-they-read.md)
- [Stale times were dropped without an evaluation (32.11, 32.13)](stale-times-were-dropped-unevaluated.md)
- [Times were skipped with no page to stand for them (32.19, 32.20)](times-were-skipped-with-no-page-for-them.md)
- [Wrong clocks rewrote points, or stopped mends (32.23, 32.24, 32.27, 32.28)](wrong-clocks-spoilt-mends.md)
- [A late page was resolved before it had arrived (32.31)](a-late-page-was-resolved-before-it-arrived.md)
- [A short incident's page died with its engine (32.33, open)](a-short-incidents-page-died-with-its-engine.md)
- [An engine with a slow clock sent only expired alerts (32.26)](a-slow-engine-sent-expired-alerts.md)
- [A rule that failed slowly showed as healthy, and held up its group (32.32)](a-slow-failure-held-up-its-group.md)
- [An engine kept groups that it could not page for (32.30)](an-engine-kept-groups-that-it-could-not-page-for.md)
