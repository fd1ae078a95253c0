# The round of 0.5.0

The goal is a day's dashboards on the whole fleet, also through large failures. This page has the state of each bug, and each target beside what was measured.
Ids up to 21 are explained in [the ledger of 0.4.0](bugs-of-0.4.md), and part 22 in [the suspicions and closings](measurements/suspicions-and-closings-of-0.5.md).
The first of the round's four parts is done. It borrowed no cluster, and did no work on speed. Its figures are from a busy machine, and none is a benchmark.

## What is open, worst first

These can lose data or give a wrong answer, so they come before speed work. The ids of part 28 are new.

| Id | What happens | Test | Next step |
|---|---|---|---|
| 23.1, the rest | An export's receiver insists on order, and refuses every sample for some seconds. A backlog of 5 hours lost 4,199 of 30,000 samples. | `TestAnOrderedReceiverThatBrieflyRefusesEverySampleLosesNoBacklog` | [A patch](replaced/export-lead.md) narrows it, and is not reviewed. |
| 28.1 | An agent that is emptied after the store's loss says that it owes nothing. The gap counts as mended, so queries lack its samples, with the gap's warning. Also in 0.4.1. | `test/faults/open/testdata/restores` | The roster knows that the agent wrote. Have it wait for an admin. No fix was tried. |
| 28.2 | Two incidents in one wait give one page. One incident pages twice if its host is later than the patience. `ALERTS` is not fully mended after a lost region, or such samples. | **No marked test.** [The scripts](measurements/trying-the-ruler-as-a-user.md) are run by hand. | No fix was tried. |
| 3.5, 3.6, 20.8, the rest | A pair's queue that is late across a takeover is filled in by series. Two quick changes of leader can lose or mix a round. | `TestAQueueThatIsLateAcrossATakeoverStillHandsOverTheTarget`, `TestTwoChangesOfLeaderWithinAFewRoundsLoseNone` | Rebuild the grader's state from the tail. |
| 28.3 | `TerraceDataMissing` pages twice if an engine restarts in a lost region. | `TestSeedsInWhichAlertsDiffer`, seed 62005 | Not traced |
| 27.1 | The rule for ties also applies to a sum of one series. | `TestASumOfOneSeriesTiesAsInPrometheus` | [A decision on the contract](bugs/answers/a-sum-of-one-series-on-a-tie.md) |
| 1.19, 2.5, 3.9, 14.7, 17.7 | Parts of each are stated as limits, but the review calls them choices. | See below | Accept their prices, or fix them. |

These still need a reviewer who did not write them:

- Seed 50479 of the rules' test, where [the check seems wrong](bugs/rules/seeds-in-which-alerts-differ.md).
- The changes to tests that came after the review, which are those since cace8646, and five copies of older scripts that ask for drawing.
- The grades of pairs, and the dated answers of large failures. Neither has had a tester on real processes but its author and CI.

Going back to 0.4.1 discards the copy of an agent that holds drafts, so its samples since the backup are lost. That was found by reading, and the manual says so.

## The ids that come before speed work

An id is *fixed* if it has a test that failed without the fix. [A review](measurements/review-of-changed-tests-and-limits.md) checked the changed tests, and each argument that something has no fix.
Where it says *choice*, a fix exists, at a price that we do not pay.

| Id | State | Entry |
|---|---|---|
| 1.17 | Fixed. A flood that is still going on behind an unconfined agent is a limit, which stands. | [Ended sources](decisions/ended-sources.md) |
| 1.19 | Limit A. The last segments stand. The unmounted volume is a **choice**. | [What no store can know](decisions/what-no-store-can-know.md) |
| 2.5 | Fixed for down agents, new hosts and fast clocks. Three cases are left under limit A, and two of them are a **choice**: fresh samples of known hosts pass. | [Only a word ends a doubt](decisions/only-a-word-ends-a-doubt.md) |
| 3.13 | Fixed | [The census names suspects](decisions/the-census-names-suspects.md) |
| 3.15 | Closed as not reproduced. Its test is kept. | [Suspicions](measurements/suspicions-and-closings-of-0.5.md) |
| 6.9 | Fixed | [Certificates list sources](decisions/certificates-list-sources.md) |
| 17.7 | `as_of` is fixed. Future samples are limit C, and a **choice**. | [What no store can know](decisions/what-no-store-can-know.md) |
| 18.3, 23.2, 23.3 | Fixed. Past 10,000 refusals, a series that keeps being refused is tried ever more rarely, which is a **choice**. | [What an export may give up](decisions/what-an-export-may-give-up.md) |
| 23.1 | Fixed for a mistyped path. **One case is open:** see above. | The same |
| 21.4, 21.17, 22.1, 22.2, 22.8 | Fixed. For 21.17, 22.1 and 22.2, the failure without the fix was seen only on the prototype's base. | [Only a word ends a doubt](decisions/only-a-word-ends-a-doubt.md) |
| 21.5 | Fixed, unless one minute of a resend does not fit the agent's memory. Drawn answers then warn. | [Its entry](bugs/store/resend-shows-half-a-scrape.md) |
| 22.6 | Fixed: `TestMetadataHasTheNameThatTheTargetGaveItsFamily` | |
| 22.7 | Stated in the manual | |
| 24.1 | Fixed | [Ended sources](decisions/ended-sources.md) |
| 27.1 | **Open.** The cause is the rule for ties, and not `rate`. It waits for a decision on the contract. | [Its entry](bugs/answers/a-sum-of-one-series-on-a-tie.md) |
| 4.15, 11.17, 20.16, 21.25, 22.16 | Fixed. The new ruler has open bugs of its own: 28.2 and 28.3. | [Mending](decisions/mending-recorded-points.md), [versions](decisions/versions-of-rules.md) |
| 21.2, 21.3, 21.26, 22.19 | Fixed | [One rule for missing data](decisions/one-rule-for-missing-data.md) |
| 4.11 | Fixed, if engines may use Alertmanager's silences. The rest stands as a limit. | [Vouchers](decisions/vouchers-in-alertmanager.md) |
| 17.5 | Fixed for a jump that an engine sees, in a fleet with `up`. It was tried only in the ruler's test world. | [One rule for missing data](decisions/one-rule-for-missing-data.md) |
| 3.5, 3.6, 20.8 | Fixed for late queues and lost requests, but for the **two open bugs** above. The gaps that are left are limit E, and some are a **choice**. | [Grades](decisions/pairs-grade-short-rounds.md) |
| 3.7, 18.4 | Fixed. An import is right if the pair has written before it. | The same |
| 3.9 | The label is fixed. A pair that is slower than hourly still counts twice, which is a **choice**. | The same |
| 3.10 | Named in status and answers, after about 7 minutes. That two pairs cannot be merged stands as limit E. | The same |
| 14.7 | Unchanged. It stands as limit E where the replicas do not overlap, and is a **choice** where they do. | The same |

## Other bugs

| State | Ids |
|---|---|
| Fixed | 1.16, 6.8 (both with unit tests only), 21.1, 21.22 to 21.24, 22.9, 25.1 (for an outage of the bucket), 25.2, 25.3, backing off at `SlowDown`, and the silent region's warning that counted hosts which were only behind |
| Closed | 2.12, 8.7, 22.3 to 22.5, 22.10, 22.11 and 22.15. 22.17 and 22.18 did not show on the new ruler, which is no proof for 22.18. |
| Fixed in part | 1.18: the wait is at most 20 s, but a replay can still be slow. 5.11: no refusals, but graphs still leave summaries. 23.4: other hosts no longer wait, but a first refusal still costs 2 to 3 requests a sample. |
| Open, with a marked test | 5.8, 5.9, 5.11, 5.12 (open again, and not traced), 5.13, 6.5 to 6.7, 8.8 |
| Open, with no test in this repository | 1.18, 8.2 to 8.5, 22.12 to 22.14, 24.2, 24.3, 25.4, 26.1, 26.2 |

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
| 500 fresh seeds with edits and lost regions, and no allowance | **Missed.** 498 of 500, with no recorded point wrong. After [three more fixes](bugs/rules/seeds-in-which-alerts-differ.md), 130 of 131 others. |
| Every script on rules passes, or has a checked successor | 43 of 43, with three successors. One of those allows 70 s where its original allowed 30. |
| Pages with 4 of 400 hosts late | A host's after 15 s. A fleet-wide one after 130 s, or 135 s with `for: 2m`. One run. |
| 5,000 rules on 250 full hosts, 1% late | Engines take 11 to 13 s a minute, against 5 to 6 in 0.4.1, and raw nodes 12 to 15 against 7 to 9. No sampled point of 600 differs, against 40 of 360. One run. |
| No overload after an outage of an hour | On real processes only after 33 minutes: 219,000 points were mended in 2 minutes, and no evaluation was missed. |
| A tester who did not write it, with a real Alertmanager, on a bucket | No wrong point in 22 runs. It found two false pages, which are fixed, and 28.2. The script of the first passes on the fix. The second was not run again. [Entry](measurements/trying-the-ruler-as-a-user.md) |

### HA pairs

| Target | Measured |
|---|---|
| Fewer flawed worlds than 0.4.1 among 600 fresh ones | 20, against 66. Of those, 14 have a fall in a plain read of a counter. |
| The scripts of closed bugs pass | 15 of 16. The other reads a counter plainly, which was meant to change. |
| No more false resets, tears or doubles in 400 fresh mixes | Resets 35 for 35, and tears 604 for 675. **Missed** for doubles: 141 for 136, not traced. Failed joins rose from 66 to 77, and gaps from 3,908 to 3,981. |
| Two real Prometheus servers, no worse than 0.4.1 | Level over 28 minutes, and with no value that nobody sent, for 14. The last two fixes came after that run. |

The grades were merged in spite of the doubles. Those three conditions were set for building on pure terms, which is [not merged](unmerged/pairs-pure-terms.md), and the grades are built on the existing merge.
Their cost in memory and time is not measured.

### Large failures

Only the outage of the bucket has been run: 200 agents, 200 s, 50 queries a second, with no rules and no delay between regions. One run of the last build.

| Target | Measured |
|---|---|
| `query` is untangled | It is three packages, and `request` has 41 methods for 132. [Entry](decisions/query-in-three-parts.md) |
| No planned request for drawing is refused | 0 of 18,926, from about 6,000. The values of 1,791 answers were checked, and none was wrong. |
| Their p99 stays under 300 ms | 235 ms over the run. **Missed** in the 80 s after the bucket's return: 376 to 750 ms. The run before had 780 ms over all. |
| Short windows are fresh within 60 s | The fleet's rate after about 30 s, and every panel after 80 s |
| A cut-off region is named within 45 s | Holds in the simulation, at four phases. On real processes it was checked once, after 90 s. |
| A lost region, a third of the servers, emptied agents, replaced pods, pages, the combined run | Not run |
| Left to build | Unplanned wide queries, measurements and refills do not yet wait for late panes. Emptied agents, the console, and a cost for work in the simulation are untouched. |

### The test loop, code and docs

| Target | Measured |
|---|---|
| `go test ./...` under 10 minutes on two cores | 9 min 2 s, from 29 minutes. One run, with dependencies compiled, before the last tests were added. About 185 tests became long, and a small machine's CI no longer runs most of those. |
| CI under 30 minutes | 1519 s on 32 cores, in [one run](decisions/test-loop.md#the-schedule-on-32-cores) whose history checker failed on a bug that is now fixed. |
| Stages, timings, logs, and the four holes | Done. The race detector covers the quick tests of `internal`, and found no race. Only the stages of history, upgrades and the ledger have cores of their own. |
| The README under 800 words; 0.4.1 named; the journal sorted | Done |
| Left | The splits of `samplelog` and `agent`, most deletions, the words `share` and `Cut`, the durations, the manual's misleading points, the diaries in three pages, and the newcomer's review |

### Not started

| Issue | Targets | At 0.4.1 |
|---|---|---|
| History | Deep shape: day graphs in 20 s and every step in 80 s. Scaled shape: 30 and 120 s. 150 calls to an agent. 3 core-s for a host's day, and 20 for a shard's merge. 2 GB into the fullest engine. | 128 and 456 s; 172 and over 720 s; 515; 5.9 and 48; about 6 GB |
| 500 teams | All of it builds on 250 hosts, with p99 under 100 ms and under 30 s behind. An agent takes 80 ms a minute, and a controller under 1 GiB. An edit is served in 10 s. Unplanned graphs take 300 ms for a service, and 5 s for the fleet. | Never built whole; 1,129 ms; 3.7 GiB |
| The agent's link, and cost | No open port. An agent costs half of vmagent, and the servers no more than VictoriaMetrics. p99 under faults is a fifth of its recording rules', and held-out queries are 2.5 times as fast. | 54 to 58 ms against 65 to 82; 63 to 76 against 30 to 40; 65 to 74 against 244 to 287; 1.5 to 2.1 times |
| Kubernetes and teams' keys | Each part works with its real client | |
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
| Certificates | 2 | 25d969be |
| An export's state files `held`, `progress` and `withheld` | 1 | 5742d12d, fce9d11d |

Older scripts that call `terrace certs` for new agents need `--sources`, and those that query a raw node after a restore need `draw=true`.
The `terrace` object has a new field, `left_out`.
