# The journal

Each entry records a problem, what was tried with its numbers, and why one way was chosen. Failures and wrong guesses are
kept. An entry describes the code of its day, so its names and paths may be gone. [The manual](../docs/README.md) describes today's.

Release 0.4.0 made one log the only authority, in place of an embedded TSDB or Cortex, etcd, and the agents' disks. Entries
call that *the switch*. Groups marked **Replaced** are about mechanisms that went with it. Read those to see why they went,
and which faults any successor must survive.

The index has [design decisions](#design-decisions), [measurements and checks](#measurements-and-checks),
[fine rules](#cases-and-thresholds-that-the-manual-leaves-out) and [bugs](#bugs). Whatever an entry's title says, only the bugs in
[the known issues](../README.md#known-issues) are still open.

## Read these first

1. [Panes are pulled, and revisions are positions in the raw store](pull-not-push.md): why a failover needs no leases and cannot count twice. Its markers have since become records of a log.
2. [Fencing a log in a bucket](object-log.md): how one owner writes a log, with no consensus protocol.
3. [Rounds read the log](rounds-from-the-log.md): how an engine learns what has changed.
4. [The agent as a cache of the log](agent-as-a-cache.md): when an agent's own samples may be trusted.
5. [Every replica of an HA pair is stored, and a read chooses](ha-pairs-merged-when-read.md): what replaced a mechanism that fixes did not mend.
6. [Carrying error bounds through a query](bounds-above-leaves.md): where an answer's error comes from.
7. [Searching for a plan](plan-search.md): how summaries are chosen.
8. [Owners, and a small plan beside the large one](small-and-large-plans.md): why an edit builds only itself.
9. [Making the simulation replay](simulation.md): how whole clusters are tested under seeded faults.
10. [What was left in a dashboard's p99](dashboard-p99.md): where the time of the main figure goes.

## Design decisions

### Rounds, freshness and failover

- [Panes are pulled, and revisions are positions in the raw store](pull-not-push.md)
- [Rounds read the log](rounds-from-the-log.md)
- [Engines on the log](engines-on-the-log.md)
- [Changes that name their metrics](changes-by-metric.md)
- [Half a write in summaries](half-a-write.md)
- [A late host costs its shard](a-late-host-costs-its-shard.md)
- [An aggregator that has lost only some of its links](partial-cuts.md)
- [Slow is not silent](slow-is-not-silent.md)
- [Choosing a holder](choosing-a-holder.md)
- [Moving copies without a new generation](moving-copies.md)
- [Which sources are behind](sources-behind.md)
- [Backlogs come from headers](backlogs-from-headers.md)
- [Sources that fall silent](silent-sources.md)
- [Old graphs, when nothing fresh can be had](old-graphs.md)

### The store

- [Fencing a log in a bucket](object-log.md)
- [Judging conflicts once, at a log's owner](judging-once.md)
- [Finding a log's owner](finding-a-logs-owner.md)
- [The tail of a log in memory](the-tail-in-memory.md)
- [Blocks in a bucket](blocks-in-a-bucket.md)
- [What the store assumes of S3](s3-client.md)
- [Sending values alone](values-alone.md)
- [Room for a log](room-for-a-log.md)
- [What a full raw node refuses](limits-of-a-log.md)
- [Lost objects of a log of samples](damage-to-a-log-of-samples.md)
- [Backing up and restoring logs in a bucket](backups-of-the-log-store.md)
- [A restore has one gap, and every gap reaches back without end](one-warning-for-a-restore.md)
- [The catalog as a log in the store](catalog-in-the-log.md)
- [Importing history](importing-history.md)
- [Upgrades take one stop](upgrades-by-one-stop.md)
- [The upgrade to the log store](upgrade-to-the-log-store.md)

### Agents and HA pairs

- [The agent as a cache of the log](agent-as-a-cache.md)
- [An agent's samples: hourly segments with digests](sample-store.md)
- [Past two days an agent keeps only what the plans read](agent-retention.md)
- [Rows and sheets: what a host costs its agent](rows-and-sheets.md)
- [Evaluating panes: kernels at the leaves, Prometheus above them](evaluating-panes.md)
- [Sliding windows: a step's cost and the window's length](sliding-windows.md)
- [What an agent owes its own scrapes](scrapes-on-disk.md)
- [Series with no source label share one source](no-source-label.md)
- [OTLP at agents, and Remote Read on engines](otlp-and-remote-read.md)
- [Every replica of an HA pair is stored, and a read chooses](ha-pairs-merged-when-read.md)
- [A pair's write touches earlier panes only if it changes who led](ha-pairs-touched-the-past.md)
- [What a header may leave out](a-pairs-header.md)
- [Slow pairs, labels that are gone, and holes beside a healthy replica](slow-pairs-and-holes.md)
- [Choosing by series for slow HA pairs: built, and not taken](slow-pairs-by-series.md)

### Summaries and their bounds

- [Finding a query's summaries](fragment-matching.md)
- [Quantile sketches: sparse exponential buckets that never lose resolution](sketch.md)
- [Bounding a long increase from panes that look back 22 minutes](increase-bound.md)
- [Carrying error bounds through a query](bounds-above-leaves.md)
- [Top-k over more groups than an engine can keep](heavy-hitters.md)
- [One form for native histograms](native-histograms.md)
- [Sums on a tie](sums-on-a-tie.md)
- [Operands with times of their own](subqueries-and-at.md)
- [quantile_over_time_by inside the Prometheus engine](pooled-quantile-from-raw.md)
- [A matcher that changes nothing](a-matcher-that-changes-nothing.md)
- [Drop-downs from summaries](drop-downs.md)

### Moving, storing and serving panes

- [Panes are columns over a shared dictionary](column-layout.md)
- [Kernels above the leaves](column-kernels.md)
- [Sparse tiles on disk](sparse-tiles.md)
- [Splitting a summary](partitions.md)
- [Serving 250,000 groups](serving-the-cascade.md)
- [Merging in the region](merging-in-the-region.md)
- [Sending what differs](patches.md)
- [What a cell costs on its way to an engine](cheaper-cells.md)
- [Keeping results as finished JSON, and forwarding whole queries](rendered-parts.md)
- [Wide graphs between machines](wide-graphs.md)
- [Rounding only for drawing](rounding-only-for-drawing.md)

### Planning

- [Searching for a plan](plan-search.md)
- [Planning what Grafana sends](what-grafana-sends.md)
- [Planning for sizes that nobody knows](unknown-sizes.md)
- [Measuring what a merged pane will weigh](measured-cells.md)
- [Caps on real bytes, with shared room](shared-room.md)
- [One noisy service](holes.md)
- [Budgets beyond memory, and choosing partitions](budgets-beyond-memory.md)
- [Storing a summary, or asking its agents](storing-or-asking.md)
- [Coarse steps first](coarse-steps-first.md)
- [One summary for each resolution](one-summary-for-each-resolution.md)
- [Planning for 500 teams](planning-for-many-teams.md)
- [Copies of a dashboard, and installs that build nothing](copies-and-installs.md)
- [Owners, and a small plan beside the large one](small-and-large-plans.md)
- [Summaries follow metrics](summaries-follow-metrics.md)
- [A plan from the release is made again](plans-across-an-upgrade.md)

### Queries from raw samples

- [Unplanned queries run on the agents](queries-on-agents.md)
- [Unplanned queries stay on the store](unplanned-queries-stay-on-the-store.md)
- [Queries run on the raw nodes](queries-on-raw-nodes.md)
- [Keeping raw queries in their place](raw-query-limits.md)
- [One snapshot for a query's selectors](one-snapshot.md)

### Overload and limits

- [One scheduler in each node](scheduler.md)
- [Pacing history](pacing-history.md)
- [One memory account in each node](memory-account.md)
- [Charging tiles, partitions and the archive](charges-for-tiles-and-partitions.md)
- [No team hurts another](no-team-hurts-another.md)
- [Series past a limit get a 400](series-limits-answer-400.md)
- [Room for a shard's sources](room-for-sources.md)

### Rules, security and operation

- [Rules run on the engines](rules-on-engines.md)
- [Rulers wait for a round](rulers-wait-for-a-round.md)
- [One outage is one problem](one-outage-one-problem.md)
- [Certificates name a role and an id](identity-not-address.md)
- [One shared connection, and what it hides](secured-links.md)
- [A supervisor reads a pipe](supervising-by-pipe.md)

### Ways of testing

- [Making the simulation replay](simulation.md)
- [Moving the simulation onto the log store](simulation-on-the-log-store.md)
- [Faults on real processes](fault-testing.md)
- [One harness for real processes](one-harness.md)
- [Checking every answer while writes are in flight](answer-checker.md)
- [Checking at fleet size](checking-at-fleet-size.md)
- [Telling a leak from an hour's noise](soak.md)
- [Three hours of soak on the log store](soak-on-the-log-store.md)
- [Making the comparison fair, and its figures mean something](comparing-fairly.md)
- [Limits are tried under a memory cap](limits-under-a-cap.md)
- [Input just within a limit](limits-at-the-edge.md)

### Readability

- [A newcomer adds a kind of summary](a-newcomer-adds-a-kind.md)
- [Names that say what they do, and a request in stages](names-and-states.md)
- [Layers, headers and the tests' folders](layers-and-headers.md)

### Replaced: markers, claims, leases, etcd, Cortex and the embedded store

- [An agent commits one batch at a time](agent-group-commit.md)
- [An agent records what it can vouch for, and one refill mends the rest](agent-holdings.md)
- [The catalog changes by one compare-and-swap, in batches](catalog-commits.md)
- [A controller replica that restarts joins as a new member](replicas-join-anew.md)
- [A member's name belongs to a place, not to a disk](cloned-agents.md)
- [A host that is gone keeps its claims, and stops costing](retired-hosts.md)
- [A clock that is hours ahead](wrong-clocks.md)
- [Refusals that time may mend](refusals-for-now.md)
- [Knowing the raw store](store-identity.md)
- [When the raw store loses what it acknowledged](lost-writes.md)
- [Writes that had no agent](direct-writes.md)
- [An HA pair is deduplicated series by series, at one agent](ha-pairs.md)
- [Making Prometheus's TSDB keep what it acknowledges](raw-durability.md)
- [Loading history into the raw store](raw-late-samples.md)
- [Knowing what Cortex holds](cortex-client.md)
- [A slow Cortex must get less load](cortex-load.md)
- [Many small rings of Cortex](cortex-rings.md)

## Measurements and checks

### Targets met and missed

- [The baseline](baseline.md)
- [Targets met and missed before the switch to the log](targets-before-the-switch.md)
- [The log store against its targets](log-store-against-its-targets.md)
- [Targets met and missed in the switch to the log](targets-of-the-switch.md)
- [Targets met and missed: teams, speed and paging](targets-of-teams-speed-and-paging.md)
- [Targets met and missed: release 0.4.0](targets-of-0.4.md)

### Speed and cost

- [The last comparison of 0.4.0](last-comparison.md)
- [Figures of earlier comparisons](figures-of-earlier-comparisons.md)
- [Figures of the features](figures-of-the-features.md)
- [Figures of the parts](figures-of-the-parts.md)
- [What was left in a dashboard's p99](dashboard-p99.md)
- [What an agent costs, bottleneck by bottleneck](agent-cost.md)
- [An agent's two stages and their floors](agent-stages.md)
- [What a rollout costs an aggregator](what-a-rollout-costs-an-aggregator.md)
- [What bringing back split summaries cost](cost-of-split-summaries.md)
- [The speed of unplanned queries, beside VictoriaMetrics](speed-of-unplanned-queries.md)

### Fleets

- [Rehearsing the fleet's run](rehearsing-the-fleet-run.md)
- [The whole fleet, with a day of history](fleet-run-of-a-day.md)
- [Figures of the earlier fleet runs](earlier-fleet-figures.md)

### Checks of promises

- [Trying to break the log store](store-promises.md)
- [Reading the switch to the log](reading-the-switch.md)
- [Trying to break HA pairs and the new outage rules](breaking-ha-pairs.md)
- [Trying to break the work on teams and speed](breaking-teams-and-speed.md)
- [Breaking the switch](breaking-the-switch.md)
- [Trying to break the last mechanisms](breaking-the-last-mechanisms.md)
- [Old bugs, tried on the log](old-bugs-on-the-log.md)
- [Old cases, run again](old-cases-run-again.md)
- [The known issues, tried again](known-issues-tried-again.md)
- [The history checker on the log store](history-checker-on-the-log.md)
- [The promise check on the log store](promise-check-on-the-log.md)
- [A review of the fault tests that changed since 8b12857](changed-fault-tests.md)
- [Review of the tests that moved to the log store](review-of-the-switched-tests.md)

### Replaced: runs on the earlier stores and catalog

- [What broke on the way to fleet size](climbing-to-fleet-size.md)
- [A day of history at 4,000 agents](a-day-at-4000-agents.md)
- [The control plane at 40,000 agents](control-plane-at-fleet-size.md)
- [Raw queries through an engine, beside Prometheus](raw-beside-prometheus.md)
- [What the fixes to writes and answers cost together](cost-of-the-fixes.md)
- [The field trials, run again](field-trials-rerun.md)
- [Runs of the history checker](runs-of-the-history-checker.md)
- [Leads about lost writes that were tried](leads-about-losses.md)

## Cases and thresholds that the manual leaves out

- [The fine rules of answers](rules-of-answers.md)
- [The rules of failover and scheduling](rules-of-failover-and-scheduling.md)
- [The fine rules of operation](rules-of-operation.md)
- [The planner's rules of thumb](rules-of-the-planner.md)
- [The fine rules of writes and limits](rules-of-writes-and-limits.md)

## Bugs

### Bugs of 0.4.0

[The ledger](bugs-of-0.4.md) has the state of each.

- [A clock that was set right left rules stopped (17.5)](a-clock-that-was-set-right-stopped-rules.md)
- [A comment, a new folder or another rule's label resolved alerts (4.6)](a-comment-resolved-alerts.md)
- [A crashed engine paged for an alert that it had resolved (11.7)](a-crashed-engine-paged-again.md)
- [A cut-off engine reopened resolved alerts (the rest of 4.11)](a-cut-off-engine-reopened-alerts.md)
- [A flood of host names kept real new hosts out (1.17, fixed in part)](a-flood-of-names-kept-hosts-out.md)
- [A host that died just before an outage got no page (11.5)](a-host-that-died-before-an-outage-was-held.md)
- [A host with no `up` was held by another region's outage (11.15)](a-host-with-no-up-was-held.md)
- [A log that lost both copies of a roll-up's piece did not open (1.16)](a-lost-piece-closed-its-log.md)
- [A lost region resolved the alerts of targets that were down (15.2)](a-lost-region-resolved-a-down-targets-alert.md)
- [A lost region resolved an alert about no one host (11.8)](a-lost-region-resolved-a-services-alert.md)
- [A lost region was recorded as low sums (4.15)](a-lost-region-was-recorded-as-low-sums.md)
- [An alert that moved to a late group paged for the past (15.3)](a-moved-alert-paged-for-the-past.md)
- [A rule that moved stopped its new group (11.2)](a-moved-rule-stopped-its-group.md)
- [Removing a namesake rule resolved an untouched alert (11.10)](a-namesake-resolved-an-alert.md)
- [An engine that took over a group guessed what was recorded (11.9, 11.13)](a-new-engine-guessed-what-was-recorded.md)
- [A page that was put off was lost (11.1)](a-page-that-was-put-off-was-lost.md)
- [A passing fault of its disk cost an agent its samples (10.6, 10.7)](a-passing-disk-fault-wiped-an-agent.md)
- [A planted bug was caught only by luck](a-planted-bug-was-caught-by-luck.md)
- [A page that was put off died with its engine (the rest of 11.1)](a-put-off-page-died-with-its-engine.md)
- [A raw node's clock alone decided (17.7)](a-raw-nodes-clock-alone-decided.md)
- [A reboot paged falsely, and recorded zeros (4.4)](a-reboot-paged-falsely.md)
- [A recorded point lacked some of its series](a-recorded-point-lacked-some-series.md)
- [A restart let each log admit a whole quota again (12.1)](a-restart-multiplied-quotas.md)
- [A restart refused a team that was under its quota (21.7)](a-restart-refused-a-team-under-its-quota.md)
- [A broken rule file with no `expr:` was dropped (11.12)](a-rule-file-with-no-expr-was-dropped.md)
- [A short outage of the store gave low sums and false pages (20.16, open in part)](a-short-outage-gave-low-sums.md)
- [A shorter interval paged for the past (11.11)](a-shorter-interval-paged-for-the-past.md)
- [A slow bucket stopped rules, with no page (20.14)](a-slow-bucket-stopped-rules.md)
- [A slow group did not wait for postponed points (20.18)](a-slow-group-read-postponed-points.md)
- [A slow group stretched `for` (11.4)](a-slow-group-stretched-for.md)
- [A stall of the bucket moved the logs of healthy owners](a-stall-moved-healthy-owners-logs.md)
- [A short stall started every `for` again (4.3)](a-stall-restarted-for.md)
- [A storm of alerts took an engine past its ceiling (6.2, 4.14)](a-storm-of-alerts-passed-the-ceiling.md)
- [A tail that could never be cut (1.5)](a-tail-that-could-not-be-cut.md)
- [A takeover repeated the resolve of a removed rule (11.6)](a-takeover-repeated-an-old-resolve.md)
- [A scrape that an outage tore changed alerts (11.16)](a-torn-scrape-changed-alerts.md)
- [A wait for an ended job lost a page (20.17)](a-wait-for-an-ended-job-lost-a-page.md)
- [Abort and rollback dropped an active install, or another owner's (5.4)](abort-drops-an-active-install.md)
- [`absent` kept a label that Prometheus drops (3.16)](absent-kept-a-label.md)
- [Running agents did not use added raw nodes (bug 9.7)](added-raw-nodes-are-unknown.md)
- [An agent that restarted on a full disk resent nothing (10.9)](agent-did-not-open-on-a-full-disk.md)
- [An agent's key gave a healthy store a gap (bug 6.10)](agent-key-makes-a-gap.md)
- [An agent's key passed the limits by saying that it was resending (bug 6.11)](agent-key-passes-limits.md)
- [Any agent's key read any source (6.9)](agents-key-read-any-source.md)
- [Aggregators ignored --replace-store (2.9)](aggregators-ignore-replace-store.md)
- [A time with an empty result was evaluated again (the rest of 11.13)](an-empty-result-was-evaluated-again.md)
- [An install with a time in the future ended the wait for backlogs (17.6)](an-install-in-the-future-ended-the-wait-for-backlogs.md)
- [An outage held the wrong hosts (15.4, the rests of 11.5 and 11.15)](an-outage-held-the-wrong-hosts.md)
- [An outage that tears a scrape changes alerts (11.16, open)](an-outage-tears-a-scrape.md)
- [Answers over a gap claimed a fresh `as_of` (bug 2.4)](as-of-over-a-gap.md)
- [A backup of a half-done upgrade lacked the history (2.15)](backup-of-half-an-upgrade.md)
- [A blank `regex:` dropped every sample (1.7)](blank-regex.md)
- [Replicas that agree got holes and doubles (3.5, 3.6, parts of 3.8 and 3.9)](breaks-by-period.md)
- [Broken rule files were still skipped (15.5, the rest of 11.12)](broken-rule-files-were-skipped.md)
- [A pair's buckets and `_count` can be of different replicas (20.8, open)](bug-buckets-part-from-their-count.md)
- [An import doubled a pair's slow series (18.4)](bug-import-doubles-a-slow-pair.md)
- [A late queue hides a pair's new label (3.6, open)](bug-late-queue-hides-a-new-label.md)
- [A late queue gave a histogram two replicas' buckets (3.8, most of 3.5)](bug-late-queue-tears-a-histogram.md)
- [A pair's changed label counted twice (3.9)](bug-pair-counts-a-label-twice.md)
- [A pair held a gauge's spike, and let a recorded counter fall (3.7)](bug-pair-holds-the-wrong-values.md)
- [A dead leader's part of a scrape tore a histogram (14.6)](bug-part-scrape-before-a-new-heir.md)
- [The maximum of one series differed from its sum (13.7)](bug-rounding-parts-equal-sums.md)
- [Summaries kept 0.4.0's rules for pairs after an upgrade (19.1, 19.3)](bug-upgrade-keeps-old-panes-of-pairs.md)
- [A busy agent answered good writes with 413 (1.4)](busy-agent-answers-413.md)
- [Its callers' clocks set a right raw node's time (20.12)](callers-clocks-set-a-raw-nodes-time.md)
- [The history checker and the soak, held to the guarantees (8.2 to 8.4)](checker-held-to-the-guarantees.md)
- [No gap could be cleared after an import of many past pods (21.10)](clear-gap-failed-on-many-sources.md)
- [`clear-gap --all` timed out on a slow bucket (21.11)](clear-gap-timed-out.md)
- [A clock that was set right left stale panes fresh (17.8)](clock-set-back-left-stale-panes-fresh.md)
- [Clones deposed each other, and takeovers were slow (1.18, fixed in part)](clones-deposed-each-other.md)
- [The console said false things in an outage (5.15)](console-in-an-outage.md)
- [The console's editor marked no error on a busy machine](console-missed-an-error-under-load.md)
- [One damaged block stopped the resend of other hosts (bug 2.13)](damaged-block-stops-the-resend.md)
- [A damaged tile revived a stale graph (3.3)](damaged-tile-revived-a-stale-graph.md)
- [A read of a damaged tile went to raw, and not to the other copy (5.11)](damaged-tile-went-to-raw.md)
- [A dead man's switch outlived all engines (4.5)](dead-mans-switch-outlived-the-engines.md)
- [A deposed owner kept an agent from resending (bug 2.3)](deposed-owner-confirms-lost-positions.md)
- [A drop-down lacked a value after `wait` (9.9)](drop-down-lacked-a-value-after-wait.md)
- [With certificates, an emptied agent could not fetch its own samples (20.9)](emptied-agent-could-not-fetch-its-own.md)
- [An agent that was emptied, or full, could not resend (bug 2.6)](emptied-agent-refills.md)
- [CI failed on a machine whose clock was being stepped (8.1)](engine-clock-and-small-steps.md)
- [Refreshes went back once many panels had evicted their floors (3.14)](evicted-floors.md)
- [One series' "too old" made an export give up other hosts (18.3)](export-gave-up-for-one-old-series.md)
- [An export logged a password (6.12)](export-logged-a-password.md)
- [An export lost and repeated samples (7.1, 7.3)](export-lost-samples.md)
- [An export put a series' histograms and floats in one request (18.2)](export-mixed-types-in-a-request.md)
- [An export sent a late queue's newest sample first (18.1)](export-reordered-a-late-queue.md)
- [One busy source held up the export of all (21.16)](export-waited-for-a-busy-source.md)
- [A chunk that could not be read gave 422 (12.5)](failed-chunk-read-is-a-422.md)
- [A failing mount crashed an import (7.9)](failing-mount-crashed-an-import.md)
- [Jobs that had finished stopped all rules after a restart (15.1)](finished-jobs-stopped-all-rules.md)
- [The fleet's flag beat a machine's own (1.13)](fleets-flag-beat-a-machines.md)
- [A follower's reload ended the leader's series (3.1)](followers-reload.md)
- [A full agent could not resend, and said that it owed nothing (2.6)](full-agent-could-not-resend.md)
- [Timers stood in for the agents' word (bugs 2.1, 2.2 and 9.1)](gaps-wait-for-agents.md)
- [Going back to 0.4.0 lost every sample since the backup (21.12)](going-back-deleted-agents-copies.md)
- [Groups missed each other's points (4.1)](groups-missed-each-others-points.md)
- [Groups ran at past times, or on the wrong engine (4.8, 4.11 to 4.13)](groups-ran-at-past-times.md)
- [An install on guessed sizes became active though it did not fit (5.9)](guessed-install-became-active.md)
- [A change of leader doubled or lost a scrape (3.2)](handover-by-series.md)
- [Fetched history filled an agent's disk (10.10)](history-filled-an-agents-disk.md)
- [A hung refresh of credentials, or a long listing, stopped a node (1.20)](hung-refresh-and-long-listing.md)
- [An import doubled sums, or merged two servers (7.2)](import-guessed-at-labels.md)
- [The manual offered a snapshot that lacks samples (18.5)](import-of-a-snapshot.md)
- [After an upgrade or an import, hosts had no region (9.2)](imported-hosts-had-no-region.md)
- [An install that could not fit was admitted (5.9, partly fixed)](install-admitted-that-cannot-fit.md)
- [Instant requests of a planned query went to raw (5.10)](instant-binds-to-a-coarse-summary.md)
- [A kill in a checkpoint dropped all saved panes (5.11)](kill-in-a-checkpoint.md)
- [A label named `inf` kept a summary from being built (21.15)](label-named-inf.md)
- [The lag hid stale summaries (5.14)](lag-hides-stale-summaries.md)
- [A large scrape passed the ceiling, or kept failing (6.1, 7.5)](large-scrapes.md)
- [A large write was read in part (13.10)](large-write-was-read-in-part.md)
- [An alert that fired late is stored as firing for too long (21.26, open)](late-alert-is-stored-too-long.md)
- [A restore's late DELETE stopped the store (2.8)](late-delete-of-a-restore.md)
- [Punctual hosts counted as behind (21.19)](late-progress-counts-a-punctual-host.md)
- [An upgrade carried no queries if the new nodes had run first (9.5)](late-upgrade-dropped-the-queries.md)
- [Logs were handed to a raw node that could not open them (21.13)](logs-were-handed-to-an-old-raw-node.md)
- [Reads of long labels passed the ceiling (6.3)](long-labels-passed-the-ceiling.md)
- [A lost claim left two owners, and two related losses (1.19)](lost-claim-left-two-owners.md)
- [Metadata listed an old description first (9.12)](metadata-lists-an-old-description-first.md)
- [Mistyped rules were dropped, and the install exited 0 (4.7)](mistyped-rules-were-dropped.md)
- [Namesake rules changed places in a takeover (the rest of 11.10)](namesakes-changed-places-in-a-takeover.md)
- [No series equalled its own maximum (3.4)](no-series-equalled-its-own-maximum.md)
- [`store.logs` was refused for a folder, and a refused `--logs` was saved (7.8)](number-of-logs-refused-and-saved.md)
- [Old OTLP senders got 200, and nothing was stored (1.12)](old-otlp-senders-stored-nothing.md)
- [One dead agent stopped all rounds (5.2)](one-dead-agent-stops-rounds.md)
- [One ended series held back the pages of healthy hosts (4.2, 4.9, 4.10)](one-ended-series-held-back-pages.md)
- [One engine's full disk took queries off summaries (5.6)](one-full-disk-empties-the-plan.md)
- [One log was mended while another still waited for an agent (16.2)](one-log-mended-without-a-known-agent.md)
- [One pause made every write list the bucket (1.9)](one-pause-made-every-write-list.md)
- [One pause of the bucket slowed a later takeover (20.11)](one-pause-passed-for-a-slow-bucket.md)
- [One point has a graph refused while the store is down (21.1, open)](one-point-had-a-graph-refused-without-the-store.md)
- [One step of huge histograms outlasted its timeout (5.13)](one-step-outlasts-its-timeout.md)
- [One file with a read error closed a log, or could not be repaired (1.15)](one-unreadable-file.md)
- [Three bugs of the store that stayed open for a while (1.16, 1.17, 1.18)](open-bugs-of-the-store.md)
- [Overloaded queries got no reply in 30 s (5.3)](overloaded-queries-get-no-reply.md)
- [Past pods stopped rules after a restart (21.9)](past-pods-stopped-rules.md)
- [The past pods of an import stopped writes and summaries (1.6)](past-pods-stopped-writes.md)
- [A pattern on the metric's name counted every late host (3.13, in part)](pattern-counted-unrelated-hosts.md)
- [A paused raw node set its clock back (21.20)](paused-raw-node-set-its-clock-back.md)
- [A raw node's public port took any number of connections (6.12)](public-ports-took-any-connections.md)
- [Queries that left summaries kept them stale (5.1)](queries-keep-summaries-stale.md)
- [After a restore, a quota refused active series (bug 2.11)](quota-after-a-restore.md)
- [A blank quota was 0, and `250.000` was 250 (7.7)](quotas-were-misread.md)
- [Random rules, edits and faults beside Prometheus](random-rules-beside-prometheus.md)
- [A raw node refused the restored store (2.12)](raw-node-refused-the-restored-store.md)
- [A reload that relabelled series left doubles and holes (9.8)](reload-doubled-relabelled-series.md)
- [Remote Read made Prometheus count a long series twice (9.3)](remote-read-counted-a-series-twice.md)
- [Remote Read was empty for a Prometheus with `prometheus_replica` (7.4)](remote-read-was-empty-for-a-replica.md)
- [Removing the last scrape job kept an agent from starting (9.10)](removing-the-last-job-stopped-the-agent.md)
- [A renewal let a former authority's keys back in (9.6)](renewal-let-old-keys-back-in.md)
- [`repair-block` gave up sound blocks behind a proxy (1.10)](repair-gave-up-sound-blocks.md)
- [A repair started again whenever a shard moved (5.7)](repair-restarts-for-ever.md)
- [A repeated token got another generation's number (5.16)](repeated-token-names-another-generation.md)
- [A resend of two days outlasted the promised 5 minutes (9.11)](resend-outlasted-five-minutes.md)
- [After a repair and a resend, a pair showed the wrong replica (bug 2.7)](resend-restores-beats.md)
- [A resend shows half of each scrape (21.5, open)](resend-shows-half-a-scrape.md)
- [A raw node's restart forgot an agent that owed samples (16.1)](restart-forgot-an-owing-agent.md)
- [A restart undid a longer retention (1.1)](restart-undoes-retention.md)
- [Graphs were refused once both holders had restarted in an outage (5.11)](restarted-holders-refused-graphs.md)
- [A restore on a clock that was behind hid its hole (17.2)](restore-by-a-slow-clock.md)
- [A restore took the retention and the quotas back (1.3)](restore-takes-retention-back.md)
- [A restore took older quotas, if 0.4.0 had set both (19.2)](restore-took-older-quotas-of-0.4.md)
- [At the end of retention a sum had only some logs' hosts (1.14)](retention-edge-had-some-logs.md)
- [A review of the guarantees and of their checker](review-of-the-guarantees.md)
- [The roll-up of one source's backlog passed the ceiling (6.4)](roll-up-of-one-source.md)
- [After the upgrade, a repeated install made a rollback undo nothing (21.18)](rollback-after-a-repeated-install.md)
- [Rules acted on the hole that a restore left (2.2, 2.10)](rules-acted-on-a-restored-hole.md)
- [Rules did not wait after a quick reboot, or for senders with no `up` (11.14, 4.4)](rules-did-not-wait-after-a-quick-reboot.md)
- [Rules ran over a store that took no writes (17.4)](rules-ran-over-a-store-that-took-no-writes.md)
- [Rules run without the hosts of a stalled log (21.3, open)](rules-run-without-a-stalled-log.md)
- [A gap waited for ever for an agent that was running (17.1)](running-agent-never-settled.md)
- [`upgrade --salvage` dropped samples with no gap (1.11)](salvaged-upgrade-dropped-samples.md)
- [A second YAML document was passed over (7.9)](second-document-was-passed-over.md)
- [A second value took a lost sample's place (bug 2.5)](second-value-after-a-restore.md)
- [Retention and quotas were still lost in five ways (10.1 to 10.5)](settings-after-their-first-fix.md)
- [Skew was not measured (5.9)](skew-was-not-measured.md)
- [On a slow bucket, a new raw node got no log (bug 12.2)](slow-bucket-gives-no-share.md)
- [A slow bucket refused installs and raw queries (12.3, 12.4)](slow-bucket-refused-installs-and-queries.md)
- [On a slow bucket, agents could not veto a plan](slow-bucket-skipped-vetoes.md)
- [A slow bucket stopped takeovers (1.8)](slow-bucket-stops-takeovers.md)
- [A slow generation blocked its own rollback (5.8, partly fixed)](slow-generation-blocks-its-rollback.md)
- [A slow group runs before a region's outage shows (21.2, open)](slow-group-runs-before-an-outage-shows.md)
- [Ended jobs stopped all rules, and slow ones gave low sums (11.17, the rest of 15.1)](slow-pushers-were-recorded-as-low-sums.md)
- [A small agent refused writes with long random labels (20.10)](small-agents-refused-random-labels.md)
- [An engine with little disk made installs fail (14.5)](small-engine-refused-installs.md)
- [After a snapshot, a log that nobody called had no gap (21.4, fixed for folders)](snapshot-left-a-log-without-a-gap.md)
- [The scraper's spool trusted a second sync (7.9)](spool-trusted-a-second-sync.md)
- [Stand-ins passed an aggregator's ceiling (6.5, partly fixed)](stand-ins-pass-the-ceiling.md)
- [Status did not say that a gap had paused retention](status-omitted-paused-retention.md)
- [Status said that the last serving aggregator could be stopped (5.12)](status-says-the-last-aggregator-can-stop.md)
- [A step that does not divide the hour hung its rollout (5.5)](step-off-the-hour-hangs-the-rollout.md)
- [A stuck edit raised no alert (4.13)](stuck-edit-raises-no-alert.md)
- [A subquery split a renamed series (3.11)](subquery-split-a-renamed-series.md)
- [Each change of owner let a team further past its quota (7.7)](takeovers-let-teams-past-their-quotas.md)
- [Three oddities of gaps and status, traced and left open](three-oddities-of-gaps-and-status.md)
- [Targets whose scrapes timed out were held (11.3)](timed-out-targets-were-held.md)
- [Two restarts dropped hosts from recorded points (21.8)](two-restarts-dropped-hosts-from-points.md)
- [Two timers in one select kept a seed from replaying](two-timers-broke-replay.md)
- [Paths that are not charged (6.6, partly fixed)](uncharged-paths.md)
- [`TestOneMergeServesBothCopies` was unsteady](unsteady-test-of-one-merge.md)
- [`terrace up` forgot `--logs` (21.14)](up-forgot-its-logs.md)
- [An upgrade deleted all history past 35 days (1.2)](upgrade-loses-retention.md)
- [The upgrade from 0.4.0 undid a shorter retention (10.8)](upgrade-undid-a-shorter-retention.md)
- [`terrace wait` returned over an unmended gap (17.3)](wait-returned-over-an-unmended-gap.md)
- [Waiting scrapes were dropped after their target had moved (21.6)](waiting-scrapes-dropped-after-a-move.md)
- [What the fixes of 0.4.0's bugs cost](what-the-fixes-cost.md)
- [Look-ups, wide reads and large repeats got 503 for good (6.8)](wide-blocks-and-large-repeats-got-503.md)
- [An agent that wiped its samples during a resend vouched for them (bug 2.14)](wipe-during-a-resend.md)
- [Writes within the limits got a 413 (7.6, 9.4)](writes-within-the-limits-got-413.md)
- [The sign of zero, a window's fraction, and unsorted instants (3.12)](zeros-windows-and-order.md)

### Values in answers

- [A filter showed a rounded difference, and sums that cancelled each other went by the last digit](bug-difference-was-rounded.md)
- [A query's error target was lost once its variable was filled in](bug-error-target-lost.md)
- [One value showed half of a late write](bug-half-a-write-in-one-value.md)
- [Summaries kept a pair of native histograms that Prometheus drops at a reset](bug-histogram-pair-dropped-at-a-reset.md)
- [Native histograms were read without their empty buckets](bug-histograms-without-empty-buckets.md)
- [A label whose name starts with `U__` had no values](bug-label-that-looks-escaped.md)
- [A fall in a sum's last digit was taken for a reset](bug-last-digit-taken-for-a-reset.md)
- [A memo of coarse panes served the live ones](bug-memo-of-coarse-panes.md)
- [An older copy of one tile was served as fresh](bug-older-tile-served-as-fresh.md)
- [U+FFFD in a matcher stalled a rollout, and in a host's name stopped a sender on Cortex](bug-replacement-character.md)
- [Summaries answered where Prometheus fails](bug-summaries-answer-where-prometheus-fails.md)
- [A sum whose terms cancel fell differently from summaries and from raw](bug-terms-that-cancel.md)
- [On a tie, agents evaluated differently from raw](bug-ties-differ-by-path.md)
- [Summaries counted samples that retention had deleted](bug-deleted-samples-in-summaries.md)
- [Four points of `increase` differed from a Prometheus server's, which was wrong](increase-through-the-collector.md)
- [Behind a proxy, a read that the store's death cut passed as whole](read-cut-behind-a-proxy.md)

### Freshness, and needless reads of raw samples

- [An aggregator's wrong clock hid a dead host](bug-aggregators-clock-hides-dead-host.md)
- [A sender counted as behind after it had caught up through another agent](bug-backlog-outlived-its-end.md)
- [An engine's rounds waited for its checkpoint](bug-checkpoint-stalls-rounds.md)
- [A refresh went back to before a step that had once been asked for ahead of time](bug-floor-hidden-by-an-earlier-note.md)
- [Hosts that stayed late sent planned joins to raw](bug-late-hosts-sent-joins-to-raw.md)
- [`as_of` is off if most clocks are wrong alike](bug-most-clocks-wrong.md)
- [A graph across an offset went to raw after each repair](bug-offset-graph-raw-after-a-repair.md)
- [A query stayed off summaries long after its cause was gone](bug-query-stays-off-summaries.md)
- [Refreshes went back in time, and a ruler's markers landed late](bug-refreshes-go-back.md)
- [A ruler recorded points that lacked acknowledged samples](bug-ruler-missed-acknowledged-samples.md)
- [After an outage, one answer counted hosts that had long caught up](bug-sources-behind-from-another-round.md)
- [`sources_behind` was 0 for a sender with a backlog, and as a deputy took over](bug-sources-behind-reads-zero.md)
- [One viewer's fast clock sent a planned panel to raw for everyone](fast-clock-sent-a-panel-to-raw.md)
- [Planned answers from raw during a rollout](raw-answers-during-a-rollout.md)

### The log store

- [An emptied store answered its own clients](bug-emptied-store-answered.md)
- [A gap's warning came late, or ended early](warnings-that-came-late-or-ended-early.md)
- [Takeovers that took minutes](takeovers-that-took-minutes.md)

### Plans and installs

- [A Grafana query of type "Both" was planned as instant only](bug-both-planned-as-instant.md)
- [`plan check` said `summary` for requests that went to raw or failed](bug-called-summary-served-raw.md)
- [No engine could be drained if the plan needed them all](bug-full-cluster-cannot-drain.md)
- [Late aggregators got no shard, copies shared a machine, and a lowered budget left no room](bug-placement-overlooks-nodes.md)
- [A refusal gave a false cause, suggestions were refused, and a rename rebuilt everything](bug-plan-commands-mislead.md)
- [A plan was admitted that its agent could not keep up with](bug-plan-does-not-keep-up.md)
- [`plan suggest` printed a query that was planned already](bug-planned-query-was-suggested.md)
- [Rules and dashboards were left out of a plan with no note](bug-rules-skipped-without-a-note.md)
- [A plan that is installed before its data can overflow](bug-sizes-are-guessed.md)
- [`plan suggest` printed entries that did not serve the requests that they counted](bug-suggestion-did-not-serve.md)
- [A plan is admitted when its largest agent cannot be measured](bug-unmeasured-agent-admits-a-plan.md)
- [`terrace wait` and status passed a plan that served nothing](bug-wait-passes-unserved-plan.md)
- [`terrace wait` returned too early](bug-wait-returns-early.md)
- [An old disk brought back an aborted plan, and a repeated abort acted again](bug-old-disk-revives-aborted-plan.md)

### Memory and overload

- [Evaluations passed a small agent's budget](bug-calls-pass-a-small-budget.md)
- [Refusals took 13 s where 5 were promised](bug-eviction-renews-the-wait.md)
- [A planned graph was refused for memory where slices would fit](bug-graph-refused-for-memory.md)
- [A join that copies a changing label was charged too little](bug-join-charged-too-little.md)
- [A query of the largest histograms outlasted its timeout](bug-largest-histograms-outlast-timeout.md)
- [An engine with a lowered `--memory` loaded the whole running plan](bug-lowered-engine-memory.md)
- [Patterns and look-ups passed an engine's ceiling, and `format_query` did not end](bug-parsing-not-charged.md)
- [A planned query waited behind heavy graphs, and overload was refused late](bug-planned-query-behind-heavy-ones.md)
- [Quick installs took an engine past its budget](bug-quick-installs-pass-budget.md)
- [A refill of native histograms took an agent past its ceiling](bug-refill-by-count.md)
- [One help text that many metrics shared took an agent past its ceiling](bug-shared-help-passes-ceiling.md)
- [Label values for a very long selector were refused as a failure of the store](bug-long-selector-in-a-url.md)
- [Five kinds of memory were not charged in advance](memory-that-was-only-measured.md)
- [A node that was short of memory closed new connections, health checks too](short-of-memory-closed-connections.md)
- [Quick refusals under overload turned away queries that would have had their turn](short-waits-refused-on-a-guess.md)
- [Starved controllers](starved-controllers.md)

### Writes and scrapes

- [An agent's own limit on sources answered 429](bug-429-for-an-agents-limit.md)
- [An agent's `--disk` deleted nothing](bug-disk-budget-deleted-nothing.md)
- [An agent whose clock was days ahead deleted its samples](bug-clock-ahead-aged-samples-out.md)
- [A killed agent forgot the times of its scrapes](bug-killed-agent-forgets-scrape-times.md)
- [One scrape that could not be stored held up all others](bug-one-scrape-stalls-all.md)
- [Scrapes that had been overtaken were dropped after another restart](bug-overtaken-scrapes-dropped.md)
- [A reload left the old series live, or was applied though it failed](bug-reload-leaves-series-live.md)
- [A reload that added the agent's own `host` ended live series](bug-reload-that-names-the-agent-ends-series.md)
- [A power cut took all the scrapes that waited behind slow writes](bug-scrapes-behind-a-slow-write-not-synced.md)
- [A large scrape vanished with its `up`, and others were dropped where a retry would have stored them](bug-scrapes-dropped.md)
- [A target behind a Unix socket was scraped over TCP](bug-socket-target-scraped-over-tcp.md)
- [A clean stop on a nearly full disk lost the scrapes that waited in memory](bug-stop-on-a-full-disk-loses-scrapes.md)
- [`rate_limit` made senders drop samples](rate-limit-dropped-samples.md)

### Security

- [An agent's key read every host's samples](bug-agents-key-reads-every-host.md)
- [An aggregator's key changed the plan, through an engine](bug-aggregators-key-changes-plan.md)
- [A certificate that had ended went on working](bug-connection-outlasts-certificate.md)
- [Status never named the ending certificate of an agent without sources](bug-idle-agents-certificate.md)
- [`bind` on a loopback machine exposed every public port](bind-exposed-every-port.md)
- [`terrace up` trusted a removed authority again](removed-authority-returned.md)
- [`terrace status` printed a label's control characters](status-printed-control-characters.md)
- [A web page could write to the embedded store](web-page-writes-to-the-store.md)

### Status and commands

- [The manual disagreed with itself and with the promised interface](bug-documents-disagreed.md)
- [`terrace up` and `terrace start` ended on a full disk](bug-full-disk-ends-the-supervisor.md)
- [An engine with no round reported no lag](bug-no-round-no-lag.md)
- [A removed agent stayed late, and a stopped one counted as ready](bug-removed-agent-stays-late.md)
- [`terrace up` announced a copied cluster 12 s early](bug-up-early-on-a-copy.md)
- [A resumed cluster answered with another cluster's data](bug-another-clusters-agent.md)
- [Status and the console showed healthy zeros in an outage](console-showed-unknown-as-healthy.md)
- [Status called a drained engine stoppable while it served the outgoing generation](drained-engine-called-stoppable.md)
- [An empty `--retention=` did not clear the setting](empty-retention-did-not-clear.md)
- [No alert fired for a dead host](no-alert-for-a-dead-host.md)
- [`terrace node remove` reported success and changed nothing](remove-did-nothing.md)

### Faults of the tests

- [The ceiling tests killed nodes that were under their ceilings](ceiling-tests-capped-address-space.md)
- [A scripted test stopped catching its planted bug](claim-test-missed-its-moment.md)
- [The history checker excused too much, and lacked four kinds of fault](history-checker-excused-too-much.md)
- [The linter failed on a second clone, on lines that it had passed](lint-failed-on-a-second-clone.md)
- [Open: timeouts, refusals and a false direct source in the history checker](open-history-checker-under-overload.md)
- [The history checker asked an engine for scrapes while a loss was open](scrape-check-read-through-a-refusal.md)
- [One simulated seed in 240 did not replay](seed-did-not-replay.md)
- [Three tests failed now and then, on their own races](tests-that-raced-the-product.md)
- [The upgrade test failed on overloaded cores](upgrade-on-overloaded-cores.md)

### Replaced: Cortex as the store

- [A clock that is far ahead on a Cortex machine](bug-clock-ahead-beside-cortex.md)
- [Look-ups on Cortex missed loaded history and old blocks](bug-cortex-look-ups.md)
- [Cortex dropped acknowledged histograms after a change of its settings](bug-settings-change-under-cortex.md)
- [Two agents acknowledged two values for one sample on Cortex](bug-two-values-on-cortex.md)
- [With the shipped Cortex file on separate machines, old samples were missing](cortex-bucket-on-each-machine.md)
- [Cortex lost samples of a series with over 65,535 late ones](cortex-merges-too-many-late-samples.md)
- [After a power cut, Cortex showed samples in series that they were never written to](cortex-moves-samples-after-a-power-cut.md)
- [The shipped Cortex file listened on any address without TLS](cortex-open-beyond-loopback.md)
- [Cortex's reads get slow after several repairs in a row](cortex-reads-after-repeated-repairs.md)
- [Cortex refused native histograms far under the stated limit](cortex-refused-large-histograms.md)
- [Cortex tore the log records of late gauge histograms](cortex-tears-late-histograms.md)
- [Floats among native histograms kept Cortex from compacting](interleaved-types-stop-cortex.md)
- [On Cortex, label names were cut short with no warning](label-names-cut-on-cortex.md)
- [A move from the embedded store to Cortex dropped each -0](negative-zero-did-not-move-to-cortex.md)
- [A count for direct writes swelled a replica of Cortex](counts-swelled-a-replica.md)
- [A replica that was cut off from its ring failed one query at each engine](cut-off-replica-failed-a-query.md)
- [A frozen Cortex replica failed queries and writes once its ring had blocks](frozen-gateway-stopped-writes.md)
- [One new series at an ingester's limit stopped an agent](full-ingester-stopped-an-agent.md)
- [A query too costly for Cortex's store gateways was reported as an outage](gateway-limit-reported-as-outage.md)
- [Cortex's gateways skipped samples where blocks overlap](gateway-skips-overlapping-samples.md)
- [A write of thousands of shared hosts stopped an agent on Cortex](many-hosts-stopped-an-agent.md)
- [Open: a large repeat of gauge histograms holds up an agent on Cortex](open-repeated-gauge-histograms.md)
- [Most queries were refused while agents repaired a ring](reads-refused-during-a-repair.md)
- [A gap in one Cortex replica hid a native histogram's reset](replica-gap-hides-histogram-reset.md)
- [A replica of Cortex lacked writes, and nothing knew](replica-lacked-writes-unseen.md)
- [One Cortex replica with a slow clock emptied answers](slow-replica-clock-emptied-answers.md)
- [On Cortex, an agent with over 100,000 series could not be stood in for](stand-in-over-the-series-limit.md)
- [A write with metadata needed every ring](bug-metadata-needed-every-ring.md)
- [Three kinds of store credential showed in errors](store-credentials-in-errors.md)

### Replaced: the embedded store

- [A block put beside the store's own dropped the newest samples](added-block-hid-the-log.md)
- [A slow copy of the running store did not start](backup-of-a-running-store.md)
- [Damage in the store's log was served as whole, or dated too late](damage-reported-too-late.md)
- [Damage in the store's log passed as whole](damaged-log.md)
- [The store exited when a chunk write failed, and a start on a full disk served no reads](failed-chunk-write.md)
- [A store at its series limit came to refuse everything, and gave 429s below it](full-store-refuses-everything.md)
- [One staleness marker kept the store from starting, or from compacting](gauge-staleness-marker.md)
- [After a kill, the embedded store showed half of a write](killed-store-showed-half-a-write.md)
- [The TSDB loses late samples that arrive while it compacts them](late-samples-lost-in-compaction.md)
- [A late write showed in part in the embedded store](late-write-shows-in-part.md)
- [Series that were only loaded counted as live](loaded-series-count-as-live.md)
- [A segment that was emptied, or ended in zeros, passed as whole](log-lost-its-end-unnoticed.md)
- [One failed delete in a merge lost hours of every series](merged-block-deleted.md)
- [Reads and unsent bodies took the store past its ceiling](store-reads-pass-the-ceiling.md)
- [A wrong clock made the embedded store refuse, delete or drop](store-under-a-wrong-clock.md)
- [A read tore the log records of late gauge histograms](torn-late-histograms.md)
- [A move of late samples deleted history from a young head](young-head-swept-history.md)
- [Damage that the store found after a disk error was served unchecked](bug-reopening-serves-damage.md)
- [A cluster that restarted on a full store refused raw reads until there was room](bug-restart-on-a-full-disk-refuses-reads.md)

### Replaced: the catalog in etcd

- [The catalog's format rose under a replica that was still running](bug-format-rose-under-a-stopping-replica.md)
- [A controller with a full disk ended, and stayed down](bug-full-disk-ends-a-controller.md)
- [Renaming the core machine started a new cluster](bug-renamed-core.md)
- [Controllers could not be replaced as the manual said](bug-replacing-controllers.md)
- [A restored or empty catalog gave out its numbers again](bug-restored-catalog.md)
- [A power cut just after a restart left a controller panicking at every start](power-cut-undid-a-replicas-snapshot.md)
- [The controllers' replica port took TLS 1.2](replica-port-took-tls-1.2.md)
- [Controller replicas did not keep their certificates when the files became unusable](replicas-dropped-usable-certificates.md)
- [A leader that alone could not reach the store kept leading](leader-cut-off-from-the-store.md)

### Replaced: clusters of mixed releases

- [An agent that was upgraded before the last controller still counted as an old one](agent-upgraded-before-its-controller.md)
- [An engine that was downgraded after the aggregators' upgrade built no summaries](downgraded-engine.md)
- [A catalog of the first release took an empty store as its own](empty-store-taken-in-an-upgrade.md)
- [After a restore, summaries lagged an old agent that had joined an upgraded fleet](lone-old-agent-lost-its-claims.md)
- [An agent of an earlier release answered a new generation with a lost one's query](old-agent-kept-a-lost-plan.md)
- [The first release's wrong panes outlasted the upgrade](bug-old-panes-outlast-upgrade.md)
- [A backup from before the upgrade was refused as another cluster's](bug-backup-from-before-upgrade.md)

### Replaced: choosing an HA pair's replica at each write

- [An alert that both replicas had was hidden if it fired again before the leader's queue delivered](bug-flapping-alert-of-a-pair-is-hidden.md)
- [An HA pair's backlog filled a hole that the agent then mended](bug-pair-fills-a-restored-stores-hole.md)
- [Five faults in the new handling of HA pairs and of waiting scrapes](bug-pair-fix-leaves-gaps.md)
- [An HA pair's histogram was stored with buckets of both replicas](bug-pair-mixes-replicas.md)
- [A scrape of an HA pair was stored in part, though all of it was sent](bug-pair-scrape-stored-in-part.md)
- [Rare seeds of the model of an HA pair failed](bug-rare-seeds-of-the-model-of-a-pair.md)
- [A histogram that a pair's rule recorded had buckets of both replicas, if the rule had the usual name](bug-recorded-histogram-of-a-pair-is-mixed.md)
- [An alert that had resolved stayed live for five minutes when a pair's leader died](bug-resolved-alert-outlives-a-pairs-leader.md)
- [One hung request mixed the buckets of a histogram that an HA pair's rules made](bug-rules-of-a-pair-mix-buckets.md)
- [A rollout that an HA pair saw through cAdvisor filled its agent's memory](bug-stamped-rollout-fills-a-pairs-agent.md)
- [An HA pair that scraped a group at two intervals was stored twice, and kept short label values](bug-two-intervals-in-a-pairs-group.md)
- [Two HA pairs form one group, and a takeover can take over two minutes](bug-two-pairs-form-one-group.md)
- [A target that was down beside a live one had both replicas stored](bug-down-sibling-stores-both-replicas.md)
- [The lead of a pair's rules passed to a replica that knew less](bug-lead-passes-to-a-worse-replica.md)
- [The replicas of an HA pair waited for each other, with no fault](bug-replicas-wait-for-each-other.md)
- [A scrape out of turn, just after a restart, had both replicas stored](bug-scrape-out-of-turn-stores-both-replicas.md)
- [An agent that took over an HA pair stored scrapes of both replicas](bug-successor-stores-both-replicas.md)
- [Three replicas tore histograms, and counted a label twice, with no fault](bug-three-replicas-tear-histograms.md)
- [An HA pair's leader dies with half of a scrape sent](bug-dead-leader-leaves-half-a-scrape.md)
- [A new target's first scrape was stored in part, if its group had rules](bug-first-scrape-torn-beside-a-rule.md)
- [A pair's failover put a false reset in a recorded counter](bug-failover-resets-a-recorded-counter.md)
- [An HA pair with many targets in one group mixed a histogram's buckets](bug-large-group-mixes-buckets.md)
- [A restart of a pair's agent tore the scrapes of a slow target](bug-restart-tears-a-siblings-scrape.md)
- [A pair's rules waited 75 s for a series that the leader no longer had](bug-rule-waits-for-a-series-that-is-gone.md)
- [An HA pair's scrape was stored in part across a restart, an upgrade or a takeover](bug-scrape-torn-across-a-restart.md)
- [A label value that one replica alone saw counted beside its successor](bug-short-lived-label-counts-twice.md)
- [`up` stayed 0 when an HA pair's leader alone lost its targets](bug-up-stays-0-for-a-blind-leader.md)
- [A pair's target of 150,000 series fell behind for lack of CPU](large-target-of-a-pair.md)
- [Open: the first samples of a pair's series can be of both replicas](open-first-samples-of-a-pair.md)

### Replaced: markers, claims and direct writes

- [A claim just before all controllers died took queries off summaries](bug-claim-just-before-controllers-die.md)
- [Controllers that died in the middle of a claim took queries off summaries](bug-controllers-die-in-a-claim.md)
- [A late write was missed when an agent claimed a source again](bug-reclaimed-source.md)
- [Two agents that claimed a loaded source together left its history out of summaries](two-claims-left-history-unmarked.md)
- [Summaries had a host's direct writes, and then lacked some again](bug-direct-run-taken-in-by-halves.md)
- [A restore took direct writes that the catalog had never heard of](bug-direct-write-lost-unannounced.md)
- [Direct writes never reached summaries](bug-direct-writes-missed.md)
- [Over 500 direct sources turn summaries off](bug-over-500-direct-sources.md)
- [Over 500 direct sources turn summaries off](many-direct-sources.md)
- [After a restore, one engine never completed another round](bug-lost-marker-stops-engine.md)
- [A withdrawn marker came back after a kill](bug-withdrawn-marker-returned.md)
- [An engine that was cut off from the controllers served fenced summaries](bug-cut-off-engine-misses-fence.md)
- [The first pane after a fence was never built](bug-first-pane-after-fence.md)
- [A clone at the same URL passed as its original](bug-clone-at-the-same-url.md)
- [History that was in doubt on a lost disk never reached summaries](bug-history-in-doubt-on-a-lost-disk.md)
- [A batch that was in doubt at a crash was sent empty](bug-logged-batch-sent-empty.md)
- [Sharing a batch changed a write's outcome](bug-merged-writes.md)
- [One batch stopped all of an agent's writes](bug-one-batch-stops-an-agent.md)
- [An agent's copy lacked samples that an earlier attempt had stored](bug-refused-but-stored.md)
- [A source that was taken in twice lost its first marker](bug-source-taken-in-twice.md)
- [A stopped agent whose host had moved was never late](bug-stopped-sharer-never-late.md)
- [An agent that died in its turn stalled all writes of another](dead-sharer-stalled-other-hosts.md)
- [A delayed attempt stored what its agent had been refused](delayed-attempt.md)
- [Imported history over 51 hours old never reached summaries](old-imported-history-unmarked.md)
- [One request of quick history for a shared host stopped its agent](quick-history-stalled-an-agent.md)
- [An emptied agent did not copy back a source that it shared](refill-left-out-shared-sources.md)

### Replaced: finding lost writes by pulses and receipts

- [`--abandon-catalog` ended a loss that was still open](abandon-ended-an-open-loss.md)
- [While a loss waited for a dead agent, status called no agent late](bug-dead-agent-not-late-in-a-loss.md)
- [Answers warned of a lasting loss, and status listed no problem](bug-lasting-loss-not-in-status.md)
- [Warnings of lost writes were dropped at random](bug-loss-warnings-omitted.md)
- [Some losses of the raw store were never noticed](bug-losses-that-nobody-watched.md)
- [A new leader's first pulse refused reads](bug-new-leader-reopened-a-loss.md)
- [After a clock had been ahead, a loss was dated in the future](loss-dated-by-pulses-that-were-ahead.md)
- [A node that was away through a replaced store and a lost catalog was refused](node-away-through-two-losses.md)
- [An engine made a round just as a new catalog took over its cluster](round-before-a-takeovers-loss.md)
- [An agent that was restored with the store signed a whole receipt](bug-agent-restored-with-the-store.md)
- [A restore drill used the live cluster's agents](restore-drill-used-live-agents.md)
- [A restore took blocks that had been added to the store, with no warning](restore-took-added-blocks.md)
- [After a restore of store and catalog, a former owner took a second value](restored-catalog-vouched-for-an-owner.md)
- [Restores and replacements after which a hole had no warning](restores-that-dropped-a-warning.md)
- [Five more ways in which an agent vouched for what it lacked](bug-receipts-of-a-forgetful-agent.md)
- [A loss was declared mended though samples were gone for good](bug-receipts-said-too-much.md)
- [After a restore of store and catalog, agents confirmed what they could not know](receipts-that-had-nothing-to-miss.md)
- [Four more ways in which a repair passed for complete](receipts-that-proved-too-little.md)
- [A backup from before an abandoned catalog was refused as another cluster's](bug-backup-from-before-abandon.md)
- [A backup that had the last pulse was served as whole](bug-backup-with-the-last-pulse.md)
- [Open: a backup that is days old can pass as whole](open-old-backups-pass-as-whole.md)
- [An agent forgot that a late sample had aged out](bug-aged-out-arrival-forgotten.md)
- [Agents did not send again what they had, if they did not know when it arrived](bug-unknown-arrivals.md)
- [Not every reader waited for a hole to be mended](bug-readers-of-a-hole.md)
- [Three readers passed a hole off as whole](bug-readers-that-heard-no-warning.md)
- [A catalog that went back with its store did not wait for the agents that it lacked](bug-catalog-forgot-its-debtors.md)
- [A store's former copy passed for the live one](bug-former-store-passed-for-the-live-one.md)
- [An agent that had changed its address left a warning for nothing](bug-moved-agent-left-a-warning.md)
- [Each new leader waited five minutes again for a dead agent](bug-new-leader-waited-again.md)
- [After a restore, a rival replaced a sample that was stamped ahead](bug-rival-of-an-early-sample.md)
- [After a restore, a restarted agent's batch in doubt replaced an acknowledged value](batch-in-doubt-replaced-a-lost-sample.md)
- [A series that had changed type was not sent again after a power cut](changed-type-not-sent-again.md)
- [An agent with a full disk dropped its log, and later signed for it](full-disk-dropped-the-log-unrecorded.md)
- [History from before a cluster was lost with no warning](history-from-before-a-cluster-lost-unsaid.md)
- [A late sample left its agent's disk before the store lost it](late-sample-aged-out.md)
- [After a move, a restore had reads refused for 5 minutes](reads-waited-for-former-members.md)
- [Reads were refused just after a repair, with no fault that allows it](refusals-just-after-a-repair.md)
