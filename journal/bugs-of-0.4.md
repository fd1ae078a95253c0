# The bugs of 0.4.0

"Fixed" means merged, with a Go test, and with its script passing if it has one. The exceptions are below. The scripts of open bugs are in test/faults/open/testdata.
Each fix's own entry says what it costs and what it leaves.

## What the fixes still owe

- **No second tester** has tried the mends of parts 13 and 14, of 20.1 to 20.7, 20.13 and 20.15, or the fixes of 1.10, 1.11, 1.14, 1.15, 2.12, 2.15, 3.13, 5.15, 6.4, 6.12, 9.2, 9.5, 9.6, 9.9, 9.11, 10.9, 10.10, 14.5, 17.1 and 17.2. Nearly every tester of a batch of fixes found regressions in it.
- **Fixed with no Go test:** 21.21, whose cause seems to be that of 21.8, most rows of 5.15, and 8.6 and 18.5, which changed only the manual. 18.5's script still fails, since Prometheus's snapshot lacks the samples. 2.1's passes only as adapted.
- **Fixed with a rest that has no id.** 15.1: alerts about no one host can wait 2 minutes for ended jobs. 9.11: a resend's time still grows with what is owed. 20.13: by reading, a renamed group can still lose points in the 2 minutes after a break. 17.3: `terrace wait` waits for any unmended gap. 19.2: quotas that 0.4.0 set can still be undone by three restores. 20.14: rules keep behind a slow store for 15 minutes at most. 21.6: not if the other scraper writes straight to the store. 21.12: 0.4.0 does not resend what a full agent kept on disk. 21.13: by reading, an old node can still claim a free log.
- **Tests that are looser.** `test/fleet/check` holds a drawn answer over an unmended gap only to `max_lag`. The planted bug of takeover.go removes two guards at once. `TestBadScrapeConfig` no longer refuses an empty file. `TestARuleThatIsRemovedWhileItsEngineIsAwayIsResolved` no longer installs a successor. A failover may cost 4 more merges in simulation/regions_test.go. A plan that cannot be measured must now be rejected before it is active, and not at its install. The agent's `TestRandomFaults` retries a reserved write for 5 minutes. The seeded test of rules gained an allowance after a seed failed: it skips a rule that was edited while no engine ran, and its readers. An agent's key may read three days of a source that it writes (6.9). Two tests of quotas allow 15 s of 503 after a change of owner. The history checker lets a raw answer's `sources_silent` be 2 minutes old (3.13), and excuses a graph that is refused for its bound (21.1).
- **The history checker and the soak** have not passed whole. [Their runs](bugs/tests/checker-held-to-the-guarantees.md) are recorded.
- **Formats.** A sketch's bucket -1 has a narrower meaning, and a gap has an optional key `LostAt`, with no new version.
- **Open bugs with no marked test:** 3.15, 21.25, the undone resolve of 4.11, the parts of 3.13 with over 500 late hosts or one that has just caught up, and part 8. That of 6.7 has not been run.
- **Untraced.** Once in 26 runs, rules had not run 145 s after a raw node's pause of 45 s. An `absent_over_time` of a subquery was once answered where Prometheus refuses. Generation 1 once answered just after 8 (8.8). Two of 12 seeds of `TestANodeOf256MiBKeepsEveryShapeThatItTakes` had not ended after 15 minutes. 27 of 16,000 answers differed from Prometheus's, also from the store. In the simulation, `TerraceRawStoreDown` resolved in 2 of 3 runs while one log's writes still hung. A small join beside 4,000 other sources twice got 503 with no fault. Some writes on a bucket took 22 s to get their 503. Raw nodes answer over an unmended gap with only a warning. Scraped OpenMetrics metadata is under `c_total`, where Prometheus has `c`. `promtool push` with protocol 2 gets 400.
- **Tests not seen to fail** without their fix: those of 6.6, one of 21.7, and some of 1.6, part 2, 5.1, 5.6, 11.12 and part 4.
- **The collapse** (5.1) passed once in each of three forms, and not five times running. CI tests only its single links.
- **[Costs](measurements/what-the-fixes-cost.md).** Agents take 13% more processor time, and aggregators 32%, untraced. An agent's panes of a pair's buckets take about 4 times as long, and an engine with `--memory=128MiB` refuses an answer of 89 MB that it gave before.

## Known bugs

| Id | State | What happens |
|---|---|---|
| 1.1 ★ | fixed | A restart applies a remembered `--retention` over `store retention`, and deletes 17,400 of 28,800 samples. |
| 1.2 ★ | fixed | An upgrade deletes all past 35 days, in two ways. |
| 1.3 ★ | fixed | A restore takes the retention and quotas back, and deletes days that the backup has. |
| 1.4 ★ | fixed | A passing shortage of memory becomes a 413, so senders drop good writes. |
| 1.5 ★ | fixed | A flood within the limits leaves a tail that can never be cut. |
| 1.6 ★ | fixed | An import or upgrade of many past pods stops all writes or summaries. |
| 1.7 ★ | fixed | A blank `regex:` drops every sample, with 204. |
| 1.8 ★ | fixed | At 0.6 s for a request to the bucket, a dead owner's logs never move. |
| 1.9 ★ | fixed | With slow listings, one pause makes every later write list the bucket. |
| 1.10 | fixed | Behind a proxy that chunks its replies, `repair-block` gives up sound blocks. |
| 1.11 | fixed | `upgrade --salvage` drops samples with no gap. |
| 1.12 | fixed | Old OTLP senders get 200, and nothing is stored. |
| 1.13 | fixed | The fleet's flag beats a machine's own, so the wrong relabelling drops samples. |
| 1.14 | fixed | At the end of retention a sum has only some logs' hosts: 5 for 16. |
| 1.15 | fixed | One file with a read error closes a log, or cannot be repaired. |
| 1.16 | open in part. A log that loses both copies of a roll-up's piece, and a block's index too, does not open. | A log that loses both copies of a roll-up's piece does not open. |
| 1.17 | open in part. A flood of host names refuses a real host's first scrapes, and holds its room until retention. | A flood of host names keeps real new hosts out, until retention. |
| 1.18 | open in part. A takeover can take over 45 s on overloaded nodes. One of 207 s is untraced. | A takeover takes 49 to 207 s, partly untraced. |
| 1.19 | open in part. Segments lost from the second before a crash give no gap. An unmounted volume passes for a new store. | A lost claim leaves two owners. |
| 1.20 | fixed | One unanswered refresh of credentials, or a very long listing, stops a node. |
| 2.1 ★ | fixed | `clear-gap` ends the warning while an agent is down. |
| 2.2 ★ | fixed | Rules resolve alerts and record zeros over the hole. |
| 2.3 ★ | fixed | A deposed owner confirms lost positions, so an agent resends 0 of 100 samples. |
| 2.4 | fixed | Answers over the hole claim a fresh `as_of`. |
| 2.5 | open in part. After a restore, a second value can take a lost sample's place if its agent is down for over 45 s. It can for 15 s if the backup does not know the agent, or the sample is ahead of the clock. | A second value takes an acknowledged sample's place. |
| 2.6 | fixed | An agent that was full, or once emptied, cannot resend. |
| 2.7 | fixed | After `repair-block` and resending, a pair shows the wrong replica for good: 68 hosts up, of 100. |
| 2.8 | fixed | A restore's late DELETE stops the store. |
| 2.9 | fixed | Aggregators ignore `--replace-store`, so summaries never return. |
| 2.10 | fixed | A restore pages for resolved alerts, and stops all real pages for 2 minutes, unsaid. |
| 2.11 | fixed | After a restore, a quota refuses active series. |
| 2.12 | open in part. On several machines, a backup from before the upgrade to 0.4.0 starts only with `--replace-store`. | A raw node that started once on an empty disk refuses the restored store. |
| 2.13 ★ | fixed | One damaged block stops the resend of other hosts, and `clear-gap` takes that for quiet: 60 of 360 samples, with no warning. |
| 2.14 ★ | fixed | An agent that wipes damaged samples during a resend vouches for what it lacks. |
| 2.15 | fixed | A backup of a half-done upgrade succeeds, and its restore lacks the history. |
| 3.1 ★ | fixed | A follower's reload ends the healthy leader's series: a sum of 20 reads 4. |
| 3.2 ★ | fixed | A change of leader doubles or loses a scrape, even with no fault. |
| 3.3 ★ | fixed | After damage to an engine's disk, an old cached graph is served as fresh: 1 for 1,001. |
| 3.4 ★ | fixed | No series equals its own maximum, for `deriv` and deviations of large values: 0 points for 60. |
| 3.5 | open in part. Replicas of a pair that agree get a hole, a long step or a hidden label in 61 of 600 worlds with faults. | Replicas that agree get a hole, a double or a torn histogram in 119 of 300 worlds with faults, and on another seed in 210 of 600. |
| 3.6 | open in part. A leader's late queue hides a pair's new label for 90 s, or a recorded one for minutes. | Samples that the leader lacks are not filled in. |
| 3.7 | open in part. A pair's gauge that falls just as a replica stops is held for 90 s. | A gauge's spike is held for 90 s. |
| 3.8 | fixed | A histogram has two replicas' buckets. |
| 3.9 | open in part. A pair that is slower than hourly counts twice, and so can a label that changes at intervals of minutes. | A changed label counts twice. |
| 3.10 | open | Two pairs with one target hide each other's new series for minutes, and nothing says so. |
| 3.11 | fixed | A subquery across a renamed metric gives 0 for -1,000. |
| 3.12 | fixed | A quantile loses the sign of zero. |
| 3.13 | open in part. `sources_behind` can be too high if a label has over 8 values on a host, over 500 hosts are late, or one has just caught up. So can a raw answer's `sources_silent`. | `sources_behind` and `sources_silent` miscount. |
| 3.14 | fixed | Refreshes may go back once many panels have evicted their floors. |
| 3.15 | open | Suspected: in one run with kills and a damaged agent, 3 of 1,895 summary answers lacked late histograms, despite their `as_of`. |
| 3.16 | fixed | `absent(x{a!="1",a="1"})` has a label that Prometheus's lacks. |
| 4.1 ★ | fixed | Groups that read each other record 450 for 600 at every evaluation, and their alerts never fire. |
| 4.2 ★ | fixed | One ended `up` series holds back the pages of hosts that are still sending, for 266 s. |
| 4.3 ★ | fixed | A stall of 55 s starts every `for` again, so a flaky link never pages. |
| 4.4 ★ | fixed | A reboot pages falsely, resolves real alerts, and records zeros. |
| 4.5 ★ | fixed | A dead man's switch outlives all engines by an hour. |
| 4.6 ★ | fixed | A comment, a new folder or another rule's label resolves firing alerts. |
| 4.7 ★ | fixed | A mistyped file or document is dropped with exit 0. |
| 4.8 | fixed | A group is evaluated at a past time, or twice: sums double, and ended alerts page. |
| 4.9 | fixed | A lost region's alerts resolve: the hold begins late, ends early, or never comes. |
| 4.10 | fixed | The hold silences hosts outside its outage. |
| 4.11 | open in part. A cut-off engine pages that the store is down, and can undo a resolve once. | An engine keeps groups that it cannot run or deliver, or pages from stale state. |
| 4.12 | fixed | Alerts do not resolve. |
| 4.13 | fixed | Rules or rollouts stop, and no alert says so. |
| 4.14 | fixed | Under load, the list of alerts is a 200 with none, while 20,000 fire. |
| 4.15 | open | A lost region's low sums are recorded for good, with no sign. |
| 5.1 ★ | fixed | Queries that leave summaries stop the rounds, so all queries leave summaries. |
| 5.2 ★ | fixed | One dead agent with many series stops all rounds, if the store's link is slow. |
| 5.3 ★ | fixed | With no fault, overloaded queries get no reply in 30 s. |
| 5.4 ★ | fixed | `plan abort` and `rollback` drop an active install, or another owner's. |
| 5.5 ★ | fixed | `steps: [14s]` hangs its rollout, and every owner's `wait`. |
| 5.6 ★ | fixed | One engine's full disk takes everyone's queries off summaries, in two ways. |
| 5.7 | fixed | A repair starts again whenever a shard moves, and never ends. |
| 5.8 | open in part. A slow generation blocks other owners' edits. | A slow generation blocks its own rollback, and other owners' edits. |
| 5.9 | open in part. A plan is admitted on guessed sizes if it comes before its data or is never measured, and so is one that cannot keep up. | An install that cannot fit is admitted. |
| 5.10 | fixed | Requests that `plan check` calls `summary` go to raw. |
| 5.11 | open in part. Graphs leave summaries after a very late sample, or many late hosts. While the store is down they are then refused. | Graphs leave summaries, or are refused, after a very late sample, late hosts, a damaged tile, a kill in a checkpoint, or restarts while the store is down. |
| 5.12 | fixed | Status says that the last serving aggregator can be stopped. |
| 5.13 | open in part. A step of huge histograms above summaries, or on agents, can outlast its timeout. | One step of huge histograms outlasts its timeout by minutes. |
| 5.14 | fixed | `terrace_engine_lag_seconds` reads 26 at most while a summary is over 200 s behind, so its alert misses a collapse. |
| 5.15 | fixed | In an outage the console blames the wrong role, and says that writes go on. |
| 5.16 | fixed | A repeated token gets another generation's number. |
| 6.1 ★ | fixed | One scrape within the limits takes a default agent to 1,552 MiB of 1,024. |
| 6.2 ★ | fixed | A storm of alerts takes an engine to twice its ceiling. |
| 6.3 | fixed | Merges and look-ups of long labels pass a raw node's ceiling, and the merge fails each minute. |
| 6.4 | fixed | So can the roll-up of one source's backlog. |
| 6.5 | open in part. An aggregator's census holds all of one source's series at once. | Stand-ins pass an aggregator's ceiling, by many series or long names. |
| 6.6 | open in part. Several paths are uncharged, by up to 108 MiB in the test. | Twenty groups of paths are uncharged. |
| 6.7 | open in part. In the soak, a pair's agent's memory and an aggregator's connections did not level off. | In the soaks, a default raw node's memory, an agent's, and aggregators' files did not level off. |
| 6.8 | open in part. A nearly largest write that adds late samples can get 503 for good. | Look-ups, and the repeat of a write that just fitted, can get 503 for good. |
| 6.9 | open in part. Any agent's key writes any source, and can then read its last three days. | Any agent's key writes any source, and then reads it. |
| 6.10 ★ | fixed | One call with any agent's key gives a healthy store a gap over all its history, and queries fail. |
| 6.11 ★ | fixed | An agent's key passes the limits on series and on future times, by saying that it is resending. |
| 6.12 | fixed | A raw node's public port takes any number of connections. |
| 7.1 ★ | fixed | An export loses samples at its receiver: with no fault, and half of them when it catches up. |
| 7.2 ★ | fixed | An import by the manual doubles sums, or merges two servers' series, for good. |
| 7.3 | fixed | An export's repeats raise VictoriaMetrics's sums by a third. |
| 7.4 | fixed | Remote Read is empty for a Prometheus with `prometheus_replica`. |
| 7.5 | fixed | Scrapes well within the limits keep failing, with nothing logged. |
| 7.6 | fixed | A write within the limits gets a 413, which vmagent repeats for ever. |
| 7.7 | fixed | A blank quota is 0, and `250.000` is 250. |
| 7.8 | fixed | `store.logs` is refused for a folder. |
| 7.9 | fixed | The scraper's spool trusts a second sync. |
| 8.1 ★ | fixed | CI failed on unchanged main, on an idle machine. |
| 8.2 | open in part. The whole history checker has not passed on a bucket, nor the soak on this store. | The whole history checker has never passed on a bucket, nor the soak on this store. |
| 8.3 | open in part. Some tests are still eased: CI's idle machine, upgrades six at a time, and the soak's automatic plan. | Tests were eased after they failed: a pair's count, the pairs' ceilings, CI's idle machine, upgrades six at a time, the soak's cache, and more. |
| 8.4 | open in part. The history checker excuses all refusals during a restore, and checks no lower bound of `sources_silent`. | The history checker excuses more than the guarantees allow, and never counts a pair's samples. |
| 8.5 | open in part. Some open bugs have no marked test, or one for only a part. | Eight known issues have no test, and five marked tests no known issue. |
| 8.6 | fixed | Promises were dropped from the manual, and its pages contradict each other in 16 places. |
| 8.7 | open | Suspicions that nobody has traced. |
| 8.8 | open | The outside checker once flagged 69 answers from generation 2 just after 4 became active. |

## New finds

Found by models testing the clients and the operator's tools, on 3b452cf:

| Id | State | What happens |
|---|---|---|
| 9.1 | fixed | `clear-gap` ends the warning while a restarted agent is still resending. |
| 9.2 | fixed | An upgrade leaves hosts with no region, so a lost region's alerts resolve. |
| 9.3 | fixed | Remote Read makes Prometheus count a series of over 1 MiB twice. |
| 9.4 | fixed | A default-size OTLP batch of histograms gets 413, and is dropped. |
| 9.5 | fixed | An upgrade carries no queries if the new nodes ran first. |
| 9.6 | fixed | After a change of authority, a renewal lets the old keys back in. |
| 9.7 | fixed | Running agents do not use added raw nodes when the first stops. |
| 9.8 | fixed | A reload that relabels scraped series leaves doubles and holes. |
| 9.9 | fixed | A planned drop-down lacks a value from before its `as_of`. |
| 9.10 | fixed | Removing the last scrape job keeps an agent from starting. |
| 9.11 | fixed | A resend of two days can outlast the promised 5 minutes. |
| 9.12 | fixed | Metadata can list an old description first. |

Found by a model testing the operator's tools and disks, on 699ba519:

| Id | State | What happens |
|---|---|---|
| 10.1 | fixed | An upgrade to a bucket ignores a longer `--retention`, and deletes history. |
| 10.2 | fixed | A restore undoes a raised `--retention`. |
| 10.3 | fixed | A restore takes older quotas than the backup's. |
| 10.4 | fixed | A restore that is killed and repeated takes the retention back. |
| 10.5 | fixed | A disk's snapshot brings back an old retention, which deletes while the gap is open. |
| 10.6 | fixed | One failed sync makes an agent delete its two days. |
| 10.7 | fixed | One failed open makes an agent drop its newest writes. |
| 10.8 | impossible in part. Fixed for `terrace up`. A bare `terrace raw` cannot tell an old flag from a new one, as a second model confirmed. It deletes nothing. | At the upgrade from 0.4.0, a remembered `--retention` undoes an admin's shorter one. |
| 10.9 | fixed | An agent that restarts on a full disk resends nothing. |
| 10.10 | fixed | Fetched history fills an agent's disk, and writes get 503 until it restarts. |

Found by a model testing rules and alerts, on e747b268, and an unsteady test:

| Id | State | What happens |
|---|---|---|
| 11.1 | fixed | A page that is put off for a late `up` is lost if its condition ends meanwhile. |
| 11.2 | fixed | A rule that moves into a group with `query_offset` stops that group. |
| 11.3 | fixed | Targets whose scrapes time out are held, and do not page. |
| 11.4 | fixed | A slow group stretches `for`. |
| 11.5 | fixed | A host that dies just before a scale-down gets no page. |
| 11.6 | fixed | A restart soon after a rule file is renamed resolves firing alerts. |
| 11.7 | fixed | A crashed engine pages again for an alert that it had resolved. |
| 11.8 | fixed | A lost region resolves an alert on a regional sum. |
| 11.9 | fixed | A lost evaluation leaves a recorded series unended, which pages falsely. |
| 11.10 | fixed | Removing one of two rules with one name resolves the other's alert. |
| 11.11 | fixed | A shorter interval pages for a condition that has ended. |
| 11.12 | fixed | A file whose only rule lacks the colon after `expr` is dropped. |
| 11.13 | fixed | After a crash a time is evaluated twice, which changes a recorded `topk`. |
| 11.14 | fixed | A short reboot records low sums. |
| 11.15 | fixed | A sending host with no `up` is held by another region's outage. |
| 11.16 | fixed | If an outage tears its last scrape, an alert can resolve or page falsely. |
| 11.17 | open in part. After a reboot, a sum can be recorded low, if a sender with no `up` is very slow to catch up. | After a reboot, rules can record low sums if a sender has no `up` and is slow to catch up, or has no source label. |

Found by a model checking a record of requests on a bucket, on 699ba519:

| Id | State | What happens |
|---|---|---|
| 12.1 | fixed | A raw node's restart lets each log admit a team's whole quota again. |
| 12.2 | fixed | At 1.1 s for a request to the bucket, a new raw node gets no log. |
| 12.3 | fixed | At 1.5 s for a request to the bucket, installs fail, and status says falsely that logs take no writes. |
| 12.4 | fixed | At 4 s for a request to the bucket, nearly all raw queries are refused. |
| 12.5 | fixed | A raw node answers 422, and not 503, when it cannot read a pair's chunk. |

Found by a model testing the fixes to clients and the evaluator, and their author. Those fixes caused 13.1 to 13.5, 13.7 and 13.10:

| Id | State | What happens |
|---|---|---|
| 13.1 | fixed | Remote Read took a query's own `replica` label for a pair's: 111 for 1. |
| 13.2 | fixed | A large scrape was read in part. |
| 13.3 | fixed | A full spool kept part of a scrape. |
| 13.4 | fixed | A large write tore a histogram. |
| 13.5 | fixed | An export fell behind for a few refused series. |
| 13.6 | fixed | `--label-clash=own` merged two servers' series. |
| 13.7 | fixed | For groups of one series, `max` and `sum` of a long `predict_linear` can differ in `==`: 2 of 2,400 points. |
| 13.8 | fixed | A reload of external labels left holes. |
| 13.9 | fixed | A second document in a `scrape_config_files` file was dropped. |
| 13.10 | fixed | A write or scrape that needs over 32 MiB, and finds no room, is stored in pieces and can be read in part. |

Found by a model testing the fixes to plans and pairs, and their author. Those fixes caused all but 14.3 and 14.5:

| Id | State | What happens |
|---|---|---|
| 14.1 | fixed | A ruler's query sent a panel's first request to raw. |
| 14.2 | fixed | A pair's recorded gauge was held for 5 minutes. |
| 14.3 | fixed | A target's outage doubled a pair's scrape. |
| 14.4 | fixed | A longer `history` withdrew the serving generation. |
| 14.5 | fixed | A new engine on a nearly full disk makes installs fail. |
| 14.6 | fixed | A dead leader's part of a scrape tears a pair's histogram, if its heir has just started. |
| 14.7 | open in part. In two long stories of the pairs' oracle, reads have many more gaps than in 0.4.0, which mostly showed a scrape twice there. | In three long stories of the pairs' oracle, reads have 8 to 15 gaps, and 0.4.0 had at most 2. |

Found by a model testing the fixes of part 11, which caused 15.1 to 15.3:

| Id | State | What happens |
|---|---|---|
| 15.1 | fixed | Batch jobs that have ended stop all rules after a restart. |
| 15.2 | fixed | A lost region resolves the alerts of its targets that were down. |
| 15.3 | fixed | An alert that moves to a group with a `query_offset` pages again for the past. |
| 15.4 | fixed | A sending host whose `up` has ended does not page, after an engine's restart in its region's outage. |
| 15.5 | fixed | A rule file with quoted keys and a missing colon is dropped. |

Found by a model testing the fixes to restores, on cb646a75:

| Id | State | What happens |
|---|---|---|
| 16.1 | fixed | A raw node's restart forgets that an agent unknown to the backup owes samples, so `clear-gap` ends the warning: 12,000 of 48,000. |
| 16.2 | fixed | After a restore, logs that never knew an agent that is down answer without its newer hosts, with only a warning. |

Found by a model checking a record of requests, with restores, power cuts and wrong clocks, on d1da45eb:

| Id | State | What happens |
|---|---|---|
| 17.1 | fixed | After a restore, a gap waits for ever for a running agent that holds nothing of that log. |
| 17.2 | fixed | A restore on a machine whose clock is behind hides the hole. |
| 17.3 | fixed | `terrace wait` returns over an unmended gap. |
| 17.4 | fixed | While the store's disk is full, rules resolve real alerts and page falsely. |
| 17.5 | open in part. A clock that stays ahead for over 2 minutes on most nodes gives false pages and future points. | A clock that was an hour ahead for 30 s stops rules for an hour. |
| 17.6 | fixed | An install under a controller's fast clock ends rules' wait for backlogs. |
| 17.7 | open in part. A raw node whose clock is ahead admits future samples, and can state a future `as_of`. One over 10 minutes behind refuses writes. | A raw node's clock alone sets `as_of`, and admits future samples. |
| 17.8 | fixed | Stale panes pass for fresh after a clock is set right. |

Found by a model testing import, export and clients, on d1da45eb:

| Id | State | What happens |
|---|---|---|
| 18.1 | fixed | An export sends a late queue's newest sample first, and loses the older ones. |
| 18.2 | fixed | An export loses histograms that come before a staleness marker, at Cortex. |
| 18.3 | open in part. After a crash in mid-backlog, one series' refusal for age can make an export give up late series of the same host. | One series' refusal for age makes an export give up other hosts. |
| 18.4 | open in part. An import doubles a pair's series that are slower than 12 minutes, if it has the other replica. | An import from Cortex doubles a pair's slow series. |
| 18.5 | fixed | The manual offers a Prometheus snapshot, which lacks samples that came out of order. |

Found by a model testing upgrades and the operator's tools, on d1da45eb:

| Id | State | What happens |
|---|---|---|
| 19.1 | fixed | An agent that is upgraded late builds wrong summaries of pairs. |
| 19.2 | fixed | A restore takes older quotas, if 0.4.0 set them. |
| 19.3 | fixed | After an upgrade, 0.4.0's summaries of pairs are still served. |

Found by models testing the fixes that followed d1da45eb. The fixes of 3.8, 6.9, 13.10, 12.3 and 17.7 caused 20.8 to 20.12, that of 17.4 caused 20.14, and those of 15.1 and 11.17 caused 20.17 and 20.18:

| Id | State | What happens |
|---|---|---|
| 20.1 | fixed | One wrong machine overrules a right raw node's clock, and good samples get 400. Caused by 17.7's fix. |
| 20.2 | fixed | A full agent's resend passes its ceiling, or takes over 5 minutes with many logs. Caused by 2.6's fix. |
| 20.3 | fixed | A full disk destroys what a full agent keeps for resending, or keeps a gap unmended. |
| 20.4 | fixed | A second value still wins through a full agent, after one fresh sample, or by an import. |
| 20.5 | fixed | A relabelling that reaches the follower first doubles a pair's sum. Caused by a fix of 3.6, which is undone. |
| 20.6 | fixed | An heir with fewer buckets loses the histogram at a handover. Caused by 3.8's fix. |
| 20.7 | fixed | A rejected install takes an earlier one back too, with its alerts. Caused by 5.9's fix. |
| 20.8 | open | If a pair's leader lacks a bucket or has a late queue, a target's series, such as buckets and `_count`, can be of different replicas. |
| 20.9 | fixed | With certificates, an emptied agent cannot fetch its own samples of a shared, moved or newly imported host, so a restore can lose them. |
| 20.10 | fixed | An agent of 256 or 512 MiB can answer 413 to a write of 8 or 12 MiB with long random labels. |
| 20.11 | fixed | Just after a pause of the bucket, a controller's takeover takes 37 s and not 10. |
| 20.12 | fixed | If all its callers share one wrong clock, a right raw node's own `time()` follows them, and status blames it. |
| 20.13 | fixed | A deploy stops recording rules for minutes, and a cut spoils a healthy region's points. Caused by a fix of 4.15, which is undone. |
| 20.14 | fixed | One stalled log, or a slow bucket, stops all rules. Caused by 17.4's fix. |
| 20.15 | fixed | An engine that returns alone after Alertmanager's restart never sends its firing alerts. Caused by 4.11's fix. |
| 20.16 | open in part. After an outage of the store of under 10 s, rules can record low sums of senders with no `up`, and page falsely. | After an outage of the store of under 10 s, rules can record low sums and page falsely. |
| 20.17 | fixed | If an engine restarts just after a pushing job has ended, an alert that reads the job's metric can miss an incident in the next 2 minutes. |
| 20.18 | fixed | After a restart, a group slower than 1m can lose a point of a sender with no `up`. |

Found by CI, a model reviewing the guarantees, and models testing eb7f89a4 and the fixes that followed. Earlier fixes caused 21.7 to 21.9, 21.12, 21.14, 21.18, 21.20, 21.21, 21.26 and a part of 21.19:

| Id | State | What happens |
|---|---|---|
| 21.1 | open | While the store is down, a graph is refused if one of its points needs raw samples. |
| 21.2 | open | In a group slower than 1m, a lost region's alerts can begin or resolve before its outage shows. |
| 21.3 | open | While only some logs take no writes, rules run without their hosts, and `TerraceRawStoreDown` does not fire. |
| 21.4 | open in part. If a bucket goes back to a snapshot while an agent is down, that agent's samples can be missing with no warning. | After a snapshot, only the logs that a node calls get a gap, so a down agent's samples are missing with no warning. |
| 21.5 | open | During a resend, a drawn answer can show a part of a scrape. It has the gap's warning. |
| 21.6 | fixed | An agent drops its waiting scrapes if another has scraped their target meanwhile. |
| 21.7 | fixed | After a raw node's outage, a team that is under its quota gets 400. |
| 21.8 | fixed | A failover loses a rule's postponed points. |
| 21.9 | fixed | With many past pods, an engine's restart stops all rules for 2 minutes. |
| 21.10 | fixed | With many past pods, `clear-gap` clears no gap. |
| 21.11 | fixed | On a slow bucket, `clear-gap --all` fails halfway. |
| 21.12 | fixed | Going back to 0.4.0 by the backup loses every sample since then. |
| 21.13 | fixed | A raw node that missed the upgrade is handed logs that it cannot open. |
| 21.14 | fixed | `terrace up` forgets `--logs`. |
| 21.15 | fixed | A label named `inf`, `nan` or `without` breaks a query or a rule. |
| 21.16 | fixed | One source that keeps writing the past holds up the export of all others. |
| 21.17 | open in part. An emptied agent may not refill a host that it shares, if most of its series are others' or have ended. A restore can then lose those samples, with no warning. | An emptied agent does not refill a host that it shares. |
| 21.18 | fixed | After the upgrade and a repeated install, a rollback undoes nothing. |
| 21.19 | fixed | Punctual hosts count in `sources_behind`, after an agent's restart or a slow call. |
| 21.20 | fixed | After a pause, a raw node answers for a time in the past. |
| 21.21 | fixed | Two short outages of the store drop hosts from recorded points. |
| 21.22 | open | A restore waits for an agent that `node remove` has retired, until it is given up by name. |
| 21.23 | open | One lost segment gives two gaps. |
| 21.24 | open | Status counts an agent once for each shard. |
| 21.25 | open | Rules give up the times of a wait, and so can lose a page, if it passes 3 minutes, many hosts return with no backlog, or their group is edited or moves. |
| 21.26 | open | An alert that fired late, after an outage of the store, stays in `ALERTS` for as much longer. |
