# The round of 0.5.0

The goal is a day's dashboards on the whole fleet, also through large failures. This page has the state of each bug, and each target beside what was measured.
Ids up to 21 are explained in [the ledger of 0.4.0](bugs-of-0.4.md), and part 22 in [the suspicions and closings](measurements/suspicions-and-closings-of-0.5.md).
Two of the round's four parts are done. They borrowed no cluster, and **did no work on speed,** since wrong answers were still open. Their figures are from a busy machine, and none is a benchmark.

## What is open, worst first

These give a wrong answer, so they come before speed work. None is known to lose data. The ids of parts 28 and 29 are new.

| Id | What happens | Test | Next step |
|---|---|---|---|
| 3.5, the rest | One replica has a late queue while the other owes a series of a slower group. A few rounds then mix both. It was one world in 24,000. | `TestALateQueueMixesNoRoundWhileTheOtherReplicaOwesASlowerGroup` | The election ranks `owing` no higher than `short`. [Entry](decisions/pairs-borrow-the-interval.md) |
| 29.3, the rest | At intervals of minutes, a label that changes at a join shows a round early or late. Before the last fix it was 179 of 4,000 worlds. Also in 0.4.1. | Seeds 43 and 2991, in `test/system/pairs/open_test.go` | Store each round's group with its beat. [Entry](decisions/pairs-takeovers-and-edges.md#what-is-left) |
| 29.6 | A rule moves to another group, that group is removed, and a restore follows. The series lacks its last marker. It was one seed in 500. | `TestARemovedRulesSeriesEndsThoughARestoreFollows` | Not traced |

The first needs two faults at once, and the second slow intervals. The contract excuses neither, and [the review](measurements/second-review-of-tests-and-limits.md#flaws-of-slow-pairs) calls such flaws wrong answers.
Three more flaws of pairs have no marked test and no ruling: rule groups that are out of phase (seeds 776, 979 and 2468), holes at intervals of 10 to 30 minutes (`drawUnsteady` 73, 1572 and 1930), and the old history of a slow pair that stopped before the upgrade.

**The merge of pairs has not converged.** About ten fixes went in during the second part, and each stricter judge or wider scan found rarer flaws, mostly at intervals of minutes.
The rule for edges made reads of series that churn six times dearer in one test, and grading costs 1.2 to 1.5 µs a sample. Either the contract takes the manual's range of 5 to 60 s, or the merge needs the stored groups above.

These are *choices*: a fix exists, and the review agrees that they lie outside their ids. Each is stated in the manual.

- A second value after a store has gone back by itself, with no witness (limit A).
- An export's loss to a receiver that also refuses probes, and its streaks past 10,000 refusals.
- Ties in comparisons and roundings of a sum of one series (limit D).

A last review found two changed tests weaker, and both were tightened without another review. `TestOneStepAboveSummariesStopsAtItsTimeout` allows 5 s of waiting where it allowed 2.
`TestEmptiedAgentsThatAreFetchingDoNotEachBringAStandIn` no longer counts stand-ins that begin as the agents answer.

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
| 18.3, 23.2, 23.3 | Fixed. Past 10,000 refusals, a series that keeps being refused is tried ever more rarely, which is a **choice**. | [What an export may give up](decisions/what-an-export-may-give-up.md) |
| 23.1 | Fixed. A receiver that is mended between a probe and the next request stands as a limit: 2 of 2,421 simulated outages lost samples so. | [No held sample is passed](decisions/an-export-passes-no-held-sample.md) |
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
| 3.5, 3.6, 20.8, 29.3 | Fixed for late queues, takeovers, lost requests, quick changes of leader, long gaps, and labels at intervals of up to a minute. **Two cases are open:** see above. | [Grades](decisions/pairs-grade-short-rounds.md), [edges](decisions/pairs-takeovers-and-edges.md) |
| 3.7, 18.4 | Fixed. An import is right if the pair has written before it. | The same |
| 3.9 | Fixed at any interval. A slow pair's first rounds stand as limit E. | [What elections miss](decisions/pairs-record-what-elections-miss.md) |
| 3.10 | Named in status and answers, after about 7 minutes. That two pairs cannot be merged stands as limit E. | The same |
| 14.7 | Stands as limit E. A test tries every moment for the change. | The same |

## Other bugs

| State | Ids |
|---|---|
| Fixed | 1.16, 6.8 (both with unit tests only), 21.1, 21.22 to 21.24, 22.9, 25.1 (for an outage of the bucket), 25.2, 25.3, 5.12, 24.2, 26.1, backing off at `SlowDown`, and the silent region's warning that counted hosts which were only behind |
| Closed | 2.12, 8.7, 22.3 to 22.5, 22.10, 22.11, 22.15, and 22.13 as likely intended. 22.17 and 22.18 did not show on the new ruler, which is no proof for 22.18. |
| Fixed in part | 1.18: the wait is at most 20 s, but a replay can still be slow. 5.11: no refusals, but graphs still leave summaries. 23.4: other hosts no longer wait, but a first refusal still costs 2 to 3 requests a sample. 5.8: two slow builds at once still hold up a third. 5.13: not on agents. 6.5: only the census. What is left of those three has no marked test. |
| Open, with a marked test | 5.9, 5.11, 6.6, 6.7, 8.8, 29.5 (an emptied engine names no cut-off region until its first round), and a pair's recorded counter that falls at slow intervals |
| Open, with no marked test | 1.18, 8.2 to 8.5, 22.12 (not reproduced), 22.14, 24.3, 25.4, 26.2 |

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
| 500 fresh seeds with edits and lost regions, and no allowance | **Missed.** 499 of 500 from seed 730000, on 35d7191b. The other is 29.6. Three earlier runs had 498, 489 and 497, with stricter checks in the last two. |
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
| Two real Prometheus servers, no worse than 0.4.1 | No flaw in 66,227 samples, on a folder and on MinIO, where 0.4.1 had 1,805. The last two fixes came after that run. |
| Each kind of flaw that the script still finds is traced | Not done |

### Large failures

[Six scenarios](measurements/large-failures.md) ran with 200 agents, four delayed regions and rules, once each, on successive builds. The servers were 15 to 28% busy at rest, and not a third.

| Target | Measured |
|---|---|
| `query` is untangled | It is three packages, and `request` has 41 methods for 132. [Entry](decisions/query-in-three-parts.md) |
| No planned request for drawing is refused | None was, in any scenario |
| Their p99 stays under 300 ms | Bucket 43 ms, lost region 294, a third of servers 20, emptied agents 112, replaced pods 33. A cut-off region **missed** with 457, and had 276 after a fix, in a run with a rollout. |
| Short windows are fresh within 60 s of the backlog's end | After 4 s for the bucket, and at once for the others |
| Pages come when the manual says | After 60 to 70 s, with none false |
| Every answer is checked | **Missed.** All had their timing and claims judged, and a tenth their values. None was wrong. |
| A cut-off region is named within 45 s | After 21 to 25 s on real processes, but for 29.5 |
| The four scripts pass three times running | **Not shown.** That of emptied agents (25.4) passed three runs side by side on an otherwise quiet machine, with 149, 140 and 137 fresh probes of the 135 that it needs. Beside them, the build before the fix had 134, 114 and 135. On an overloaded machine it failed three times, with 33 to 94. The other three scripts were not run again. |
| Work has a cost in the simulation | It has, but the test also passes without the new yielding, so it is no evidence for that. |
| The console and status say nothing false | The eight reported cases are fixed. |
| Left | The combined run; refills and hosts that are gone; a tester who tries to collapse the cluster |

### The test loop, code and docs

| Target | Measured |
|---|---|
| `go test ./...` under 10 minutes on two cores | 9 min 2 s, from 29 minutes. One run, with dependencies compiled, before the last tests were added. About 185 tests became long, and a small machine's CI no longer runs most of those. |
| CI under 30 minutes | 1519 s on 32 cores, in [one run](decisions/test-loop.md#the-schedule-on-32-cores) whose history checker failed on a bug that is now fixed. |
| Stages, timings, logs, and the four holes | Done. The race detector covers the quick tests of `internal`, and found no race. Only the stages of history, upgrades and the ledger have cores of their own. |
| The README under 800 words; 0.4.1 named; the journal sorted | Done |
| The splits | `disk` is out of `agent`, `segment` out of `samplelog`, and the collector out of `Engine`. [`tail` is not](unmerged/tail-out-of-samplelog.md). The times of 50 hours derive from one constant. |
| Left | Most deletions, the words `share` and `Cut`, the store's timers, two of the manual's misleading points, the diaries in three pages, and the newcomer's review |

### Kubernetes, and the fleet's script

| Target | Measured |
|---|---|
| Agents discover their node's pods | They equal a real Prometheus's on a real API server, through churn, a cut and a restart. [Entry](decisions/discovering-pods.md) |
| A chart, and an image without Docker | Installed on that server, and run as processes. No container was run, and no tester has followed the page. [Entry](decisions/the-agents-chart.md) |
| Enrolment, teams' keys and costs, scoped reads, a year of SLOs, rolling upgrades | Not started |
| The fleet's script is rehearsed | With 8 hosts, no step failed and no answer was wrong. [Entry](measurements/rehearsing-the-fleets-script.md). The targets for history that must come before a fleet are not met. |

### Not started

History has [its rig](measurements/history-on-one-machine.md), on which 0.4.1 takes 88 and 372 s for the deep shape, and 139 and 560 s for the scaled one.
[The design](decisions/history-in-swaths.md) and [a shard's side of it](decisions/a-shard-keeps-each-evaluation.md) are written. Confirming beside the calls comes first: its tests are in place, and the prototype gained 4.5 times by it.

| Issue | Targets | At 0.4.1 |
|---|---|---|
| History | Deep shape: day graphs in 20 s and every step in 80 s. Scaled shape: 30 and 120 s. 150 calls to an agent. 3 core-s for a host's day, and 20 for a shard's merge. 2 GB into the fullest engine. | 128 and 456 s; 172 and over 720 s; 515; 5.9 and 48; about 6 GB |
| 500 teams | All of it builds on 250 hosts, with p99 under 100 ms and under 30 s behind. An agent takes 80 ms a minute, and a controller under 1 GiB. An edit is served in 10 s. Unplanned graphs take 300 ms for a service, and 5 s for the fleet. | Never built whole; 1,129 ms; 3.7 GiB |
| The agent's link, and cost | No open port. An agent costs half of vmagent, and the servers no more than VictoriaMetrics. p99 under faults is a fifth of its recording rules', and held-out queries are 2.5 times as fast. | 54 to 58 ms against 65 to 82; 63 to 76 against 30 to 40; 65 to 74 against 244 to 287; 1.5 to 2.1 times |
| The whole fleet | Day graphs in 2 minutes and every step in 8. p99 under 100 ms, also with 500 teams. 10,000 queries a second. 25 cores and 150 GiB. Acknowledgements in 1 s. The whole history checker and the soak pass. | 13 minutes and never; most failed; 5,000; 38 and 306; 1.7 s |

## Formats that changed since 0.4.1

| Format | Version | Commit |
|---|---|---|
| Object log and backups | 3 | 4e523a60 |
| Sample log | Checkpoints 3, records 2 | 9483691f |
| Replicas | 2, with drafts and grades | 9483691f, 771bac85 |
| Agent samples | 3, once they hold a draft | 9483691f |
| Agent journal | 5 | 3d33b313 |
| Plans, and the names of the calls for panes | 7 | 12495abd |
| Catalog records | Still 6, with the added versions of rules | af17af27 |
| Pane blocks, and saved panes | 7 and 5 | 44f7f467 |
| Certificates | 2 | 25d969be |
| An export's state files `held`, `progress` and `withheld` | 1 | 5742d12d, fce9d11d |

Older scripts that call `terrace certs` for new agents need `--sources`, and those that query a raw node after a restore need `draw=true`.
Those that start `terrace raw` on an empty folder need `TERRACE_NEW_STORE=true`.
The object log, the agent's journal and the grades of replicas gained fields after those commits, under the same unreleased versions.
The `terrace` object has a new field, `left_out`.
