# Replaced mechanisms

These entries are about mechanisms that are gone, and about their bugs. Read them to see why they went, and which faults any successor must survive.

## Markers, claims, leases, etcd, Cortex and the embedded store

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

## Runs on the earlier stores and catalog

- [What broke on the way to fleet size](climbing-to-fleet-size.md)
- [A day of history at 4,000 agents](a-day-at-4000-agents.md)
- [The control plane at 40,000 agents](control-plane-at-fleet-size.md)
- [Raw queries through an engine, beside Prometheus](raw-beside-prometheus.md)
- [What the fixes to writes and answers cost together](cost-of-the-fixes.md)
- [The field trials, run again](field-trials-rerun.md)
- [Runs of the history checker](runs-of-the-history-checker.md)
- [Leads about lost writes that were tried](leads-about-losses.md)

## Rules that guessed whether their input was whole

- [A host that died just before an outage got no page (11.5)](a-host-that-died-before-an-outage-was-held.md)
- [A lost region resolved the alerts of targets that were down (15.2)](a-lost-region-resolved-a-down-targets-alert.md)
- [A lost region resolved an alert about no one host (11.8)](a-lost-region-resolved-a-services-alert.md)
- [A lost region was recorded as low sums (4.15)](a-lost-region-was-recorded-as-low-sums.md)
- [An alert that moved to a late group paged for the past (15.3)](a-moved-alert-paged-for-the-past.md)
- [A rule that moved stopped its new group (11.2)](a-moved-rule-stopped-its-group.md)
- [An engine that took over a group guessed what was recorded (11.9, 11.13)](a-new-engine-guessed-what-was-recorded.md)
- [A page that was put off was lost (11.1)](a-page-that-was-put-off-was-lost.md)
- [A page that was put off died with its engine (the rest of 11.1)](a-put-off-page-died-with-its-engine.md)
- [A reboot paged falsely, and recorded zeros (4.4)](a-reboot-paged-falsely.md)
- [A recorded point lacked some of its series](a-recorded-point-lacked-some-series.md)
- [A short outage of the store gave low sums and false pages (20.16, open in part)](a-short-outage-gave-low-sums.md)
- [A slow bucket stopped rules, with no page (20.14)](a-slow-bucket-stopped-rules.md)
- [A slow group did not wait for postponed points (20.18)](a-slow-group-read-postponed-points.md)
- [A scrape that an outage tore changed alerts (11.16)](a-torn-scrape-changed-alerts.md)
- [A wait for an ended job lost a page (20.17)](a-wait-for-an-ended-job-lost-a-page.md)
- [A time with an empty result was evaluated again (the rest of 11.13)](an-empty-result-was-evaluated-again.md)
- [An outage that tears a scrape changes alerts (11.16, open)](an-outage-tears-a-scrape.md)
- [Jobs that had finished stopped all rules after a restart (15.1)](finished-jobs-stopped-all-rules.md)
- [An alert that fired late is stored as firing for too long (21.26, open)](late-alert-is-stored-too-long.md)
- [Rules did not wait after a quick reboot, or for senders with no `up` (11.14, 4.4)](rules-did-not-wait-after-a-quick-reboot.md)
- [Rules run without the hosts of a stalled log (21.3, open)](rules-run-without-a-stalled-log.md)
- [A slow group runs before a region's outage shows (21.2, open)](slow-group-runs-before-an-outage-shows.md)
- [Ended jobs stopped all rules, and slow ones gave low sums (11.17, the rest of 15.1)](slow-pushers-were-recorded-as-low-sums.md)
- [Two restarts dropped hosts from recorded points (21.8)](two-restarts-dropped-hosts-from-points.md)

## Others

- [After a snapshot, a log that nobody called had no gap (21.4, fixed for folders)](snapshot-left-a-log-without-a-gap.md)
- [An export that goes ahead of refused samples](export-lead.md)
- [What an export may give up (18.3, 23.1 to 23.4)](what-an-export-may-give-up.md)
- [An export passes no held sample (the rest of 23.1)](an-export-passes-no-held-sample.md)

## Cortex as the store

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

## The embedded store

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

## The catalog in etcd

- [The catalog's format rose under a replica that was still running](bug-format-rose-under-a-stopping-replica.md)
- [A controller with a full disk ended, and stayed down](bug-full-disk-ends-a-controller.md)
- [Renaming the core machine started a new cluster](bug-renamed-core.md)
- [Controllers could not be replaced as the manual said](bug-replacing-controllers.md)
- [A restored or empty catalog gave out its numbers again](bug-restored-catalog.md)
- [A power cut just after a restart left a controller panicking at every start](power-cut-undid-a-replicas-snapshot.md)
- [The controllers' replica port took TLS 1.2](replica-port-took-tls-1.2.md)
- [Controller replicas did not keep their certificates when the files became unusable](replicas-dropped-usable-certificates.md)
- [A leader that alone could not reach the store kept leading](leader-cut-off-from-the-store.md)

## Clusters of mixed releases

- [An agent that was upgraded before the last controller still counted as an old one](agent-upgraded-before-its-controller.md)
- [An engine that was downgraded after the aggregators' upgrade built no summaries](downgraded-engine.md)
- [A catalog of the first release took an empty store as its own](empty-store-taken-in-an-upgrade.md)
- [After a restore, summaries lagged an old agent that had joined an upgraded fleet](lone-old-agent-lost-its-claims.md)
- [An agent of an earlier release answered a new generation with a lost one's query](old-agent-kept-a-lost-plan.md)
- [The first release's wrong panes outlasted the upgrade](bug-old-panes-outlast-upgrade.md)
- [A backup from before the upgrade was refused as another cluster's](bug-backup-from-before-upgrade.md)

## Choosing an HA pair's replica at each write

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

## Markers, claims and direct writes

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

## Finding lost writes by pulses and receipts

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
