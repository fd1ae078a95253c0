# The round of 0.5.0

The goal is a day's dashboards on the whole fleet, also through large failures. This page has the state of each bug, and each target beside what was measured.
Ids up to 21 are explained in [the ledger of 0.4.0](bugs-of-0.4.md), and part 22 in [the suspicions and closings](measurements/suspicions-and-closings-of-0.5.md).
All four parts of the round are done. **Its goal is not met.** Figures are of single runs on a busy machine, unless they say otherwise. The ids of parts 28 to 30 are new.

## What is open, worst first

1. **Three rare wrong answers,** each with a marked test. No open bug is known to lose data.
   - 30.2: at a pair's change of leader, a changing label is a round off its scrape. Three tests, each found in about one world of 3,000.
   - 30.3: a pair's histogram loses a round if both replicas then lose one bucket.
   - 30.1: `sources_silent` is too low if an engine and an aggregator start together. The commoner case, after a shard's move, [is fixed](bugs/answers/a-new-aggregator-counted-too-few-silent-sources.md).
2. **A day's plan did not become active on [the whole fleet](measurements/fleet-run-of-0.5.md)** in 18 minutes. Its causes were changed, and the changes have met only an hour of history at that size.
3. **Large failures leave the whole fleet's dashboards minutes behind.** A lost region stops all rounds (30.4), repairs time out (30.5), and raw nodes run out of files while the bucket is down (30.6). None has a test.
4. **500 teams have not run on the fleet.** On 250 hosts they build, but an agent takes five times its target.
5. **The promise check is partial.** No seed of the history checker ran whole, and the soak failed. [Entry](measurements/promises-of-0.5.md)
6. **No target for cost is met,** and unplanned queries are a little slower than in 0.4.1, which is not traced.
7. **HA pairs probably have more rare flaws.** Each fresh scan has found some, the last but one 3 in 12,400 worlds. The merge has had some thirty fixes, so it is a candidate for replacing.
   After the last, doubled labels with both replicas faulty went from 190 to 192 of 6,000 worlds, and one excuse of the judge was widened with no review.
8. **Emptied agents (25.4)** failed their script five times of five on a busy machine, and it was not run again.

Speed work began an hour into the third part, when no wrong answer was known to be open. It went on in the fourth beside the work on 29.3, as the user's new instruction allows.

These are *choices*: a fix exists, and the review agrees that they lie outside their ids. Each is stated in the manual.

- A second value after a store has gone back by itself, with no witness (limit A).
- An export's loss to a receiver that also refuses probes, and its streaks past 10,000 refusals.
- Ties in comparisons and roundings of a sum of one series (limit D).

[A third review](measurements/third-review-of-tests-and-limits.md) and [a fourth](measurements/fourth-review-of-tests-and-limits.md) cover the tests that changed since. They found three weaker, which were mended.
The history checker now excuses "catching up" for 20 s after an outage, which the contract allows.
Two tests failed now and then by faults of their own, and reviewers accepted the fixes: [that of shapes](bugs/tests/shapes-swapped-two-series.md), and [the ledger](bugs/tests/the-ledger-took-two-nans-for-one.md).

Going back to 0.4.1 discards the copy of an agent that holds drafts, so its samples since the backup are lost. That was found by reading, and the manual says so.

## The ids that come before speed work

An id is *fixed* if it has a test that failed without the fix. [One review](measurements/review-of-changed-tests-and-limits.md) and [another](measurements/second-review-of-tests-and-limits.md) checked the changed tests, and each argument that something has no fix.

| Id | State | Entry |
|---|---|---|
| 1.17 | Fixed. A flood that is still going on behind an unconfined agent is a limit, which stands. | [Ended sources](decisions/ended-sources.md) |
| 1.19 | Fixed by `--new-store`. The last segments, and `terrace up` on an unmounted volume, stand as limit A. | [An explicit first start](decisions/an-explicit-first-start.md) |
| 2.5, 28.1, 29.4 | Fixed after any restore. After one that cannot read the old store, all backlogs wait for `clear-gap`. A fast sample, or an agent's old disk, stands as limit A if there is no witness. | [Who may end a doubt](decisions/who-may-end-a-doubt.md) |
| 3.13 | Fixed | [The census names suspects](decisions/the-census-names-suspects.md) |
| 3.15 | Closed as not reproduced. Its test is kept. | [Suspicions](measurements/suspicions-and-closings-of-0.5.md) |
| 6.9 | Fixed | [Certificates list sources](decisions/certificates-list-sources.md) |
| 17.7, 29.2 | Fixed. Limit C stands where half the clocks are wrong. | [A vote](decisions/a-vote-on-a-samples-time.md) |
| 18.3, 23.2, 23.3 | Fixed. Past 10,000 refusals, a series that keeps being refused is tried ever more rarely, which is a **choice**. | [What an export may give up](replaced/what-an-export-may-give-up.md) |
| 23.1 | Fixed. A receiver that is mended between a probe and the next request stands as a limit: 2 of 2,421 simulated outages lost samples so. | [No held sample is passed](replaced/an-export-passes-no-held-sample.md) |
| 21.4, 21.17, 22.1, 22.2, 22.8 | Fixed. For 21.17, 22.1 and 22.2, the failure without the fix was seen only on the prototype's base. | [Only a word ends a doubt](decisions/only-a-word-ends-a-doubt.md) |
| 21.5 | Fixed, unless one minute of a resend does not fit the agent's memory. Drawn answers then warn. | [Its entry](bugs/store/resend-shows-half-a-scrape.md) |
| 22.6 | Fixed: `TestMetadataHasTheNameThatTheTargetGaveItsFamily` | |
| 22.7 | Stated in the manual | |
| 24.1 | Fixed | [Ended sources](decisions/ended-sources.md) |
| 27.1 | Fixed. Eight queries equal a real Prometheus by each of four routes. | [Its entry](bugs/answers/a-sum-of-one-series-on-a-tie.md) |
| 28.2, 28.3 | Fixed. Three cases of late alerts stand as limits. | [Late incidents](decisions/incidents-that-are-found-late.md) |
| 29.1 | Fixed. A dated graph that ended in the future lost its last steps in silence. The history checker found it, and `test/faults/shapes` now crosses such cases. | |
| 4.15, 11.17, 20.16, 21.25, 22.16 | Fixed | [Mending](decisions/mending-recorded-points.md), [versions](decisions/versions-of-rules.md) |
| 21.2, 21.3, 21.26, 22.19 | Fixed | [One rule for missing data](decisions/one-rule-for-missing-data.md) |
| 4.11 | Fixed, if engines may use Alertmanager's silences. The rest stands as a limit. | [Vouchers](decisions/vouchers-in-alertmanager.md) |
| 17.5 | Fixed for a jump that an engine sees, in a fleet with `up`. It was tried only in the ruler's test world. | [One rule for missing data](decisions/one-rule-for-missing-data.md) |
| 29.6, and two lost pages | Fixed | [Markers](bugs/rules/removed-rules-left-a-marker-to-each-other.md), [a late end](bugs/rules/a-late-end-was-stored-at-the-wrong-time.md), [a replay](bugs/rules/an-incident-behind-a-replay-did-not-page.md) |
| 3.5, 3.6, 20.8 | Fixed, also for holes at slow intervals and a recorded counter that fell. Where no replica has the whole target, a mixed round stands as limit E. | [Grades](decisions/pairs-grade-short-rounds.md), [crossed faults](decisions/pairs-crossed-and-slow-faults.md) |
| 29.3 | Fixed, also where both replicas are short: 0 of 3,000 fresh crossed worlds lose a round, for 896. What is left is 30.2 and 30.3. Pairs that 0.4.1 stored have no grades, and gain less. | [Labels](decisions/pairs-labels-at-any-interval.md), [both short](decisions/pairs-both-short-and-behind.md) |
| 3.7, 18.4 | Fixed. An import is right if the pair has written before it. | The same |
| 3.9 | Fixed at any interval, also for a pair that stopped before the upgrade. A slow pair's first rounds stand as limit E. | [What elections miss](decisions/pairs-record-what-elections-miss.md) |
| 3.10 | Named in status and answers, after about 7 minutes. That two pairs cannot be merged stands as limit E. | The same |
| 14.7 | Stands as limit E. A test tries every moment for the change. | The same |

## Other bugs

| State | Ids |
|---|---|
| Fixed | 1.16, 6.8 (both with unit tests only), 21.1, 21.22 to 21.24, 22.9, 25.1 (for an outage of the bucket), 25.2, 25.3, 5.12, 24.2, 24.3 (for the reported join), 26.1, 26.2, 29.5, backing off at `SlowDown`, and the silent region's warning that counted hosts which were only behind |
| Closed | 2.12, 8.7, 22.3 to 22.5, 22.10, 22.11, 22.15, and 22.13 as likely intended. 22.17 and 22.18 did not show on the new ruler, which is no proof for 22.18. |
| Fixed in part | 1.18: the wait is at most 20 s, but a replay can still be slow. 5.11: no refusals, but graphs still leave summaries. 23.4: other hosts no longer wait, but a first refusal still costs 2 to 3 requests a sample. 5.8: two slow builds at once still hold up a third. 5.9: a guess is measured once data comes, unless no agent can be. 5.13: not on agents. 6.5: only the census. What is left of those three has no marked test. |
| Open, with a marked test | 30.1 to 30.3, 30.7; the rests of 5.9 and 5.11; 6.6, 6.7, 8.8 |
| Open, with no marked test | 30.4 to 30.6; 1.18, 8.2, 8.3, 8.5, part of 8.4, 22.12 (not reproduced), 22.14, 25.4; panes that stand still while many nodes flap; an engine that once took 11 GiB with 500 teams; a heavy plan made on guesses that holds back its successor; a root's merge that fails on one missed ping; with the planted bug of `TestAGenerationsNumberIsUsedTwice/an_agent`, seed 1 once spun for its whole 5 minutes, which may be a retry without a pause |

## Targets

### The store, restores and export

| Target | Measured |
|---|---|
| The scripts of the export's losses, and of pod churn, pass | They do, against real Cortex, VictoriaMetrics and Prometheus. |
| 200,000 short-lived sources on default nodes, past a cut, a takeover, a restore and a rebuild | None was refused, and counts were exact. One run, on MinIO. |
| The price of resending by scrapes | 9.6 million samples took 4.2 to 5.7 s, against 2.1 to 2.3 s in 0.4.1. Three runs each, in turn. |
| A tester who did not write the fixes, on a bucket too | No silent loss, at small loads. It found 28.1, and 5.12 again. The demo answers from summaries. [Entry](measurements/trying-restores-as-a-user.md) |

### Rules

| Target | Measured |
|---|---|
| 500 fresh seeds with edits and lost regions, and no allowance | **Met:** 500 of 500 from seed 1200000, on 87c5c562 with two fixes. The 500 before had found those: a wrong check, and [a second stale marker](bugs/rules/an-alert-ended-twice-after-a-restore.md). |
| Every script on rules passes, or has a checked successor | 43 of 43, with three successors. One of those allows 70 s where its original allowed 30. |
| Pages with 4 of 400 hosts late | A host's after 15 s. A fleet-wide one after 130 s, or 135 s with `for: 2m`. One run. |
| 5,000 rules on 250 full hosts, 1% late | Engines take 11 to 13 s a minute, against 5 to 6 in 0.4.1, and raw nodes 12 to 15 against 7 to 9. No sampled point of 600 differs, against 40 of 360. One run. |
| The cost of mending `ALERTS` | Not measured. A rule with a long `for` may be heavy. |
| No overload after an outage of an hour | On real processes only after 33 minutes: 219,000 points were mended in 2 minutes, and no evaluation was missed. |
| A tester who did not write it, with a real Alertmanager, on a bucket | No wrong point in 22 runs. It found two false pages, which are fixed, and 28.2. The script of the first passes on the fix. The second was not run again. [Entry](measurements/trying-the-ruler-as-a-user.md) |

### HA pairs

| Target | Measured |
|---|---|
| Fewer flawed worlds than 0.4.1 among 600 fresh ones | 20, against 66. Of those, 14 have a fall in a plain read of a counter. |
| The scripts of closed bugs pass | 15 of 16. The other reads a counter plainly, which was meant to change. |
| No more false resets, tears or doubles in 400 fresh mixes | Resets 35 for 35, tears 604 for 675, and doubles 130 for 136, on the seeds where the causes were found. No fresh mixes were run on the last code. |
| Two real Prometheus servers, no worse than 0.4.1 | No flaw in 66,227 samples, on a folder and on MinIO, where 0.4.1 had 1,805. A later run lacked a label for 82 target-seconds, against 0.4.1's 60. After a fix that store reads with none, but the servers were not played again. |
| Each kind of flaw that the script still finds is traced | **Not fully.** Of 17 flawed worlds in 600, 15 are of limit E, which a reviewer upheld. |

### Large failures

[Six scenarios](measurements/large-failures.md) ran with 200 agents, four delayed regions and rules, once each, on successive builds. The servers were 15 to 28% busy at rest, and not a third.

| Target | Measured |
|---|---|
| `query` is untangled | It is three packages, and `request` has 41 methods for 132. [Entry](decisions/query-in-three-parts.md) |
| No planned request for drawing is refused | None was in the six. **Missed** in the combined run's rehearsal, 959 of 19,720: a graph that is shorter than the bucket's outage has no step, and the contract forbids an empty answer. |
| Their p99 stays under 300 ms | Bucket 43 ms, lost region 294, a third of servers 20, emptied agents 112, replaced pods 33. A cut-off region **missed** with 457, and had 276 after a fix, in a run with a rollout. |
| Short windows are fresh within 60 s of the backlog's end | After 4 s for the bucket, and at once for the others |
| Pages come when the manual says | After 60 to 70 s, with none false |
| Every answer is checked | The scenarios now demand it, and the rehearsal compared all 36,319. The six had a tenth of their values compared, and were not run again. None was wrong. |
| A cut-off region is named within 45 s | After 21 to 25 s on real processes |
| The four scripts pass three times running | **Missed.** Three passed twice, and their third round was stopped. That of emptied agents (25.4) passed three times on a quiet machine, and since then failed five on a busy one, with 69 to 111 fresh probes of the 135 that it needs. |
| Work has a cost in the simulation | Without yielding, 19 of 60 seeds fail, and with it none. They fail on the backlog of writes, and not on late panes. |
| Hosts that are gone stop costing reads | At most 5 reads in a day, from 709. [Entry](decisions/forecasts-of-gone-hosts.md) |
| A tester fails to collapse the cluster | [Seven other ways](measurements/trying-kubernetes-keys-and-collapses.md#other-ways-to-collapse-a-cluster) did not. In one, short windows stood still for 171 s. |
| The console and status say nothing false | The eight reported cases are fixed. |
| The combined run | **Not run.** It was rehearsed with 48 hosts. `TERRACE_TEST_LONG=1 go test ./test/faults/outages -v -timeout 0 -run Combined -combined 1000` needs an idle machine, and by estimate 80 to 100 GiB and 45 to 70 minutes. |

### The test loop, code and docs

| Target | Measured |
|---|---|
| `go test ./...` under 10 minutes on two cores | 9 min 2 s, from 29 minutes. One run, with dependencies compiled, before the last tests were added. About 185 tests became long, and a small machine's CI no longer runs most of those. |
| CI under 30 minutes | 29 minutes at 87c5c562. **Missed** at f1064ec8 with 35, beside the soak for its first 12. That run failed [two tests](bugs/tests/a-growth-and-a-copy-passed-their-tests-by.md), which were mended and run again by themselves. The race detector and the planted bugs take over 10 minutes each. |
| Stages, timings, logs, and the four holes | Done. The race detector covers the quick tests of `internal`, and found no race. Only the stages of history, upgrades and the ledger have cores of their own. |
| The README under 800 words; 0.4.1 named; the journal sorted | Done |
| The splits | `disk` is out of `agent`, `segment` out of `samplelog`, and the collector out of `Engine`. [`tail` is not](unmerged/tail-out-of-samplelog.md). The times of 50 hours derive from one constant. |
| The newcomer's review | A model explained a failover, with two wrong guesses at what the manual left out, and added a kind of summary from the docs. It then mended the pages. [Entry](measurements/a-second-newcomer.md) |
| Deletions, `share` and `Cut`, the store's timers | Done, but for merging the hedged calls and the two disk interfaces. [Entry](decisions/deletions-and-two-words.md) |
| Left | `tail`; `samplelog.Log`, `Collector` and `Agent` still have 137, 131 and 113 methods; the words `refill` and `roster` |

### Kubernetes, and the fleet's script

| Target | Measured |
|---|---|
| Agents discover their node's pods | They equal a real Prometheus's on a real API server, through churn, a cut and a restart. [Entry](decisions/discovering-pods.md) |
| A chart, and an image without Docker | Installed on that server, and run as processes. No container was run. [A tester](measurements/trying-kubernetes-keys-and-collapses.md) followed the page. [Entry](decisions/the-agents-chart.md) |
| Hosts enrol and renew, and keys can be revoked | With a token, and with a pod's account on that server. Every call is tried with every credential. The tester found that an old list lifted a revocation, which is fixed. [Entry](decisions/hosts-enrol-themselves.md) |
| A team's own certificate | The tester found that a team could write a sender's series, which is fixed. [Entry](decisions/teams-own-keys.md) |
| Each team's cost | For 502 owners, and the shares add up. [Entry](decisions/owners-costs.md) |
| Scoped reads; a year of SLOs | With the real prom-label-proxy. A year's graph of 100 series took 1.5 s, on a folder. The tester followed these pages, and that of costs. [Another](measurements/trying-rolling-a-year-and-the-console.md) followed that of the year with certificates, and tried the console. |
| Adjacent releases roll | That tester followed the page there and back. Its test had 10,650 answers right, and none wrong. Both builds had the same formats, and CI does not run it. [Entry](decisions/adjacent-releases-roll.md) |
| The fleet's script is rehearsed | With 8 hosts, no step failed and no answer was wrong. [Entry](measurements/rehearsing-the-fleets-script.md). |

### History

[Swaths](decisions/history-in-swaths.md), [confirming beside the calls](decisions/confirming-beside-the-calls.md) and [a shard's files](decisions/a-shard-keeps-each-evaluation.md) have each change's gain.
The first four rows are of three runs on an idle machine: [of 0.4.1](measurements/history-timed-in-turn.md), and [of today](measurements/comparison-of-0.5.md).

| Target | At 0.4.1 | Measured |
|---|---|---|
| Deep shape: day graphs in 20 s, and every step in 80 | 78 to 88, and 356 to 374 s | Met. Every step takes 18 to 28 s. |
| Scaled shape: 30 and 120 s | 94 to 96, and 379 to 403 s | Met, with 18 to 22, and 89 to 92 s |
| 150 calls to an agent | 423 to 438 | 51 to 65 |
| 3 core-s for a host's day | 5.9 to 7.3 | **Missed:** 6.0 to 6.8 |
| 20 core-s for a shard's merge | 48 | **Missed:** 47 in a new benchmark, which had 53 before its changes. Dense rows are not built. |
| 2 GB into the fullest engine | About 6 | Not shown. On the fleet it took 0.9 GB in an unfinished first pass. |
| Dashboards' p99 within 1.5 times its usual | | **Missed** in five runs of six, with up to 4 times |
| A killed aggregator costs a fifth more; on a bucket | | The deep shape's 18 to 28 s include both. |
| The values of all kinds are checked in four regions | | [A tester](measurements/trying-history-in-swaths.md) compared 18,790 answers under 290 faults, on folders and MinIO, with at most 12 hosts. None was wrong. |

CI found that [a plan installed before its data could wait for ever](bugs/plans/a-staged-plan-waited-for-its-second-pass.md), which is fixed.
The fleet found [uneven merging](decisions/every-aggregator-merges-history.md) and [trouble with late hosts](decisions/a-rollout-beside-late-hosts.md), which no rig has.

### 500 teams, and the drill-down

| Target | At 0.4.1 | Measured |
|---|---|---|
| All builds on 250 hosts, with p99 under 100 ms and under 30 s behind | Never built | In three runs with one owner and ten minutes of history: built in 95 to 211 s, p99 75, **106** and 86 ms, and 20 s behind. All 17,985 answers were right. |
| An agent takes 80 ms a minute | 1,129 | **Missed:** 373 to 432 beside edits, before a change that took a quarter off on six agents. [Entry](decisions/a-cohort-of-punctual-hosts.md) |
| An edit is served in 10 s | | 2 to 3 s, but **10 to 14** for one edit in each run |
| A controller takes under 1 GiB | 3.7 | 403 MiB in those runs, and 915 among 40,000 scripted nodes. [Entry](decisions/the-controllers-memory.md) |
| Calls do not grow with the mergers | 170,400 a round | 20,235, by a count with scripted mergers. They still grow as engines times shards. [Entry](decisions/calls-of-a-round.md) |
| Estimates are within a factor of two | | Within 1.6 of the one run that they were fitted to, so not checked. [Entry](decisions/the-cost-of-cells.md) |
| `plan check` of 10,000 panels in 30 s | 80 s | 10 to 15 core-s for made-up panels. The 80 s were not reproduced. |
| The ratio that was drawn old | | Traced, and no wrong answer. Its operands were in two bundles, and now are not. |
| Installing a query never slows it | 5.7 to 6.4 s for the join | 0.8 to 0.9 s, against 0.6 to 0.7 when it is not installed. [Entry](decisions/the-drill-down.md) |
| Not measured or not built | | The sums for the fleet; one estimate for all routes; naps |

### The agent's link, and cost

| Target | Measured |
|---|---|
| Agents need no open port | [Met](decisions/agents-only-dial-out.md), with a firewall that drops every connection to them. Restarting all aggregators started no stand-in, with 9 agents. Failover's time and a link's memory were not measured. |
| An agent costs half of vmagent, and servers no more than VictoriaMetrics | **Missed:** 51 to 56 ms against 65 to 74, and 46 to 52 against 28 to 32. [What stands in the way](decisions/what-a-host-still-costs.md) |
| p99 under faults is a fifth of the peer's | **Missed:** 62 to 85 ms against 214 to 345. 0.4.1 had 49 to 74, so there is no gain. |
| Held-out queries are 2.5 times as fast | **Missed, and worse:** 1.55 to 1.97 times, for 1.79 to 2.03 |
| Fewer calls, quicker takeovers, and the bucket's bill | An agent gets 6 live calls a minute for 18. A dead process's logs are taken over after 5 s. The manual has the bill. |
| Live panes by rows, caches as bytes, and cheaper idle logs | Not built |

### The whole fleet

[Its entry](measurements/fleet-run-of-0.5.md) has each target beside the result, and [another](measurements/where-the-fleets-time-goes.md) where the time goes.

| Target | Measured |
|---|---|
| The history checker passes whole, with three seeds | **Not shown.** Parts of them made 349 faults, with no loss and no wrong value in 641,963 answers. Twelve of 47 clusters failed: nine on saturated cores, and three on answers that the contract allows. |
| The soak passes with two seeds, once for two hours | **Failed,** in 121 minutes of 87c5c562: by dated answers, a flaw of the test, and aggregators' files that kept growing (6.7). No answer of 75,800 was wrong, and no sample lost. Seed 20851 was not run. |
| Five releases' folders, buckets and backups open whole | Met |
| Timed against 0.4.1, the first version and the peers | [Done](measurements/comparison-of-0.5.md), a few commits before the last. The peers were VictoriaMetrics and vmagent. |

## Formats that changed since 0.4.1

| Format | Version | Commit |
|---|---|---|
| Object log and backups | 3 | 4e523a60 |
| Sample log | Checkpoints 3, records 2 | 9483691f |
| Replicas | 2, with drafts, grades and timetables | 9483691f, 771bac85, 67ac1f50 |
| Archive | 3 | d469f0de |
| Agent samples | 3, once they hold a draft | 9483691f |
| Agent journal | 5 | 3d33b313 |
| Plans, and the names of the calls for panes | 7 | 12495abd |
| Catalog records | Still 6, with the added versions of rules | af17af27 |
| Pane blocks, and saved panes | 7 and 5 | 44f7f467 |
| Certificates | 2 | 25d969be |
| `revoked.json` | 1 | 09f5a073 |
| An export's state files `held`, `progress` and `withheld` | 1 | 5742d12d, fce9d11d |

Older scripts that call `terrace certs` for new agents need `--sources`, and those that query a raw node after a restore need `draw=true`.
Those that start `terrace raw` on an empty folder need `TERRACE_NEW_STORE=true`.
The object log, the sample log's checkpoint, the catalog's records, certificates, the agent's journal and the grades of replicas gained fields after those commits, under the same unreleased versions.
The `terrace` object has a new field, `left_out`.
