# Bugs: the store, restores and upgrades

Whatever an entry's title says, only the bugs in [the known issues](../../../docs/known-issues.md) are still open.

- [A log that lost both copies of a roll-up's piece did not open (1.16)](a-lost-piece-closed-its-log.md)
- [A passing fault of its disk cost an agent its samples (10.6, 10.7)](a-passing-disk-fault-wiped-an-agent.md)
- [A raw node's clock alone decided (17.7)](a-raw-nodes-clock-alone-decided.md)
- [A stall of the bucket moved the logs of healthy owners](a-stall-moved-healthy-owners-logs.md)
- [A tail that could never be cut (1.5)](a-tail-that-could-not-be-cut.md)
- [Running agents did not use added raw nodes (bug 9.7)](added-raw-nodes-are-unknown.md)
- [An agent that restarted on a full disk resent nothing (10.9)](agent-did-not-open-on-a-full-disk.md)
- [Aggregators ignored --replace-store (2.9)](aggregators-ignore-replace-store.md)
- [A backup of a half-done upgrade lacked the history (2.15)](backup-of-half-an-upgrade.md)
- [Its callers' clocks set a right raw node's time (20.12)](callers-clocks-set-a-raw-nodes-time.md)
- [No gap could be cleared after an import of many past pods (21.10)](clear-gap-failed-on-many-sources.md)
- [`clear-gap --all` timed out on a slow bucket (21.11)](clear-gap-timed-out.md)
- [Clones deposed each other, and takeovers were slow (1.18, fixed in part)](clones-deposed-each-other.md)
- [One damaged block stopped the resend of other hosts (bug 2.13)](damaged-block-stops-the-resend.md)
- [A deposed owner kept an agent from resending (bug 2.3)](deposed-owner-confirms-lost-positions.md)
- [An agent that was emptied, or full, could not resend (bug 2.6)](emptied-agent-refills.md)
- [A full agent could not resend, and said that it owed nothing (2.6)](full-agent-could-not-resend.md)
- [Timers stood in for the agents' word (bugs 2.1, 2.2 and 9.1)](gaps-wait-for-agents.md)
- [Going back to 0.4.0 lost every sample since the backup (21.12)](going-back-deleted-agents-copies.md)
- [Fetched history filled an agent's disk (10.10)](history-filled-an-agents-disk.md)
- [A hung refresh of credentials, or a long listing, stopped a node (1.20)](hung-refresh-and-long-listing.md)
- [After an upgrade or an import, hosts had no region (9.2)](imported-hosts-had-no-region.md)
- [A restore's late DELETE stopped the store (2.8)](late-delete-of-a-restore.md)
- [An upgrade carried no queries if the new nodes had run first (9.5)](late-upgrade-dropped-the-queries.md)
- [Logs were handed to a raw node that could not open them (21.13)](logs-were-handed-to-an-old-raw-node.md)
- [A lost claim left two owners, and two related losses (1.19)](lost-claim-left-two-owners.md)
- [One log was mended while another still waited for an agent (16.2)](one-log-mended-without-a-known-agent.md)
- [One pause made every write list the bucket (1.9)](one-pause-made-every-write-list.md)
- [One pause of the bucket slowed a later takeover (20.11)](one-pause-passed-for-a-slow-bucket.md)
- [One file with a read error closed a log, or could not be repaired (1.15)](one-unreadable-file.md)
- [Three bugs of the store that stayed open for a while (1.16, 1.17, 1.18)](open-bugs-of-the-store.md)
- [The past pods of an import stopped writes and summaries (1.6)](past-pods-stopped-writes.md)
- [A paused raw node set its clock back (21.20)](paused-raw-node-set-its-clock-back.md)
- [After a restore, a quota refused active series (bug 2.11)](quota-after-a-restore.md)
- [A raw node refused the restored store (2.12)](raw-node-refused-the-restored-store.md)
- [`repair-block` gave up sound blocks behind a proxy (1.10)](repair-gave-up-sound-blocks.md)
- [A resend of two days outlasted the promised 5 minutes (9.11)](resend-outlasted-five-minutes.md)
- [A resend showed half of each scrape (21.5)](resend-shows-half-a-scrape.md)
- [A raw node's restart forgot an agent that owed samples (16.1)](restart-forgot-an-owing-agent.md)
- [A restart undid a longer retention (1.1)](restart-undoes-retention.md)
- [A restore on a clock that was behind hid its hole (17.2)](restore-by-a-slow-clock.md)
- [A restore took the retention and the quotas back (1.3)](restore-takes-retention-back.md)
- [A restore took older quotas, if 0.4.0 had set both (19.2)](restore-took-older-quotas-of-0.4.md)
- [At the end of retention a sum had only some logs' hosts (1.14)](retention-edge-had-some-logs.md)
- [A gap waited for ever for an agent that was running (17.1)](running-agent-never-settled.md)
- [`upgrade --salvage` dropped samples with no gap (1.11)](salvaged-upgrade-dropped-samples.md)
- [A second value took a lost sample's place (bug 2.5)](second-value-after-a-restore.md)
- [Retention and quotas were still lost in five ways (10.1 to 10.5)](settings-after-their-first-fix.md)
- [On a slow bucket, a new raw node got no log (bug 12.2)](slow-bucket-gives-no-share.md)
- [A slow bucket refused installs and raw queries (12.3, 12.4)](slow-bucket-refused-installs-and-queries.md)
- [A slow bucket stopped takeovers (1.8)](slow-bucket-stops-takeovers.md)
- [An upgrade deleted all history past 35 days (1.2)](upgrade-loses-retention.md)
- [The upgrade from 0.4.0 undid a shorter retention (10.8)](upgrade-undid-a-shorter-retention.md)
- [An agent that wiped its samples during a resend vouched for them (bug 2.14)](wipe-during-a-resend.md)
- [An emptied store answered its own clients](bug-emptied-store-answered.md)
- [A gap's warning came late, or ended early](warnings-that-came-late-or-ended-early.md)
- [Takeovers that took minutes](takeovers-that-took-minutes.md)
- [An upgrade and an import skipped what they could not look at (31.19, 31.20)](a-failed-stat-passed-for-an-absence.md)
- [An agent was believed before its copy had caught up (31.4, 31.8, 31.9, 31.15)](agent-was-believed-before-it-had-caught-up.md)
- [`clear-gap` let a backup's retention delete old days (31.13)](clear-gap-let-an-old-retention-delete.md)
- [Grading decoded a pair's whole day (31.6)](grading-decoded-a-whole-day.md)
- [An owner deleted the snapshot that its bucket had gone back to (31.1, 31.22)](owner-deleted-the-snapshot-under-it.md)
- [A repair dropped what an agent had just resent (31.3)](repair-dropped-what-was-just-resent.md)
- [`terrace up` started on a volume that was not mounted (31.18)](up-started-on-an-unmounted-volume.md)
- [An old position opens a needless gap (31.25)](an-old-position-opens-a-needless-gap.md)
- [An agent could not resend on a full disk, nor a source that its certificate had lost (31.17)](a-busy-agent-did-not-open-on-a-full-disk.md)
- [A newer binary's backup could not take a cluster back (31.23)](a-new-backup-closed-the-way-back.md)
- [A client asked the silent node where its log had moved (31.27)](a-client-asked-the-silent-node-again.md)
