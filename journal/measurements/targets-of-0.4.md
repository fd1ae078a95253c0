# Targets met and missed: release 0.4.0

This lists all that was asked of the work from 8b12857 to 0.4.0, with the latest result of each. Most figures are single runs on a
busy 32-core machine, and were taken at the commit that their entry names. *Not measured* means that no run of the stated size or
kind is on record. A smaller run is given where there is one.

**The main target, a day's dashboard on 40,000 hosts, was missed,** and so was that of no known wrong answer. Because of the second, no more speed work was done after [its first round](targets-of-teams-speed-and-paging.md).

## HA pairs, and answers that misled

| Target | Result | Verdict |
|---|---|---|
| No acknowledged sample is dropped, no replica waits, and each may use any agent | [None of 514,957 samples was lost under 68 faults](breaking-ha-pairs.md) | met |
| Agents, stand-ins and engines give the same bits, also for native histograms, look-ups and old data | One function merges for all. [None of 12,320 answers differed between paths](breaking-ha-pairs.md). | met |
| The choice at write time and its leases go: 4,400 lines, for about 1,000 | They are gone. [The new code had 2,250](targets-before-the-switch.md), before its later fixes. | missed |
| On new seeds, no kind of wrong point is more common than in the prototype | [Four kinds were rarer, and torn points 656 for about 640](../decisions/ha-pairs-merged-when-read.md). Later fixes [raised false resets and torn points by 6 and 7%](../decisions/slow-pairs-and-holes.md#together). | missed |
| Two real Prometheus servers, through rolling restarts and kills | [No false reset, and none of 4,059 histograms torn](../decisions/ha-pairs-merged-when-read.md#real-servers) | met |
| A real attempt at a leader that reaches fewer targets | [False resets went from 2,450 to 0](../decisions/ha-pairs-merged-when-read.md#a-leader-that-reaches-fewer-targets). The fuller replica's death is still one. | met |
| The same for a leader that dies with a late queue | [Torn points went from 1,053 to 261](../decisions/slow-pairs-and-holes.md#the-leader-alone-lacked-a-series) | met; the case remains |
| The same for two pairs in one group | [Gaps went from 19,822 to 14,751](../decisions/slow-pairs-and-holes.md). 8b12857 did better. | met; the case remains |
| Round only for drawing, and never buckets | [Its reproducer passes](../decisions/rounding-only-for-drawing.md) | met |
| An instant result carries the time asked for | [Its reproducer passes](targets-before-the-switch.md) | met |
| A series past a limit gets a 400, and its sender goes on | [Its reproducer passes](../decisions/series-limits-answer-400.md) | met |
| A ruler's `as_of` is at or after its request | [952 of 960 answers had an earlier one, and now none](../decisions/rulers-wait-for-a-round.md) | met |
| A half cut-off aggregator costs no more than a dead one; every role is tried | [0 of 170 queries left summaries, for 106 of 164](../decisions/partial-cuts.md). Other roles were cut in the simulation. | met |
| With the store down, a graph is drawn with its age | [Its reproducer passes](../decisions/old-graphs.md) | met |
| 40,000 silent hosts are bounded and charged | [89 MiB for 399, and 0 of 1,134 queries refused](../decisions/silent-sources.md) | met |
| A cut-off region counts in `sources_silent`, with a warning | [Built and tested](../decisions/silent-sources.md) | met |
| An independent attempt to break HA pairs | [Done](breaking-ha-pairs.md), and [again](breaking-teams-and-speed.md). The last two fixes for slow pairs came after it. | met |
| No known wrong answer of HA pairs is left | [Two of 15 are](../decisions/slow-pairs-by-series.md), both at slow intervals, and [the soak found a third](../decisions/soak-on-the-log-store.md#the-answer-about-a-pair) | missed |

## Split summaries

| Target | Result | Verdict |
|---|---|---|
| The merge is finished, with its tests as strict, and exports, partial merges and the archive charged | [Done](../decisions/charges-for-tiles-and-partitions.md) | met |
| Checks compare with `source=store`; upgrade tests stop, upgrade and start | [Done](../decisions/upgrades-by-one-stop.md) | met |
| An unplanned query gets no lagged answer that says `raw` | [Only queries that the plan lists may lag](../decisions/unplanned-queries-stay-on-the-store.md#which-requests-may-lag) | met |
| 250,000 groups on default nodes, with a day of history: each request under 300 ms, and no budget passed | [136 ms at worst with a day, over 16 agents](figures-of-the-parts.md#with-a-day), within the budgets. On one agent, 11 ms with 30 minutes of panes; its day was stopped at 82%. | met when spread; not measured for one agent's day |
| What is admitted keeps up | [Instants lagged 58 s of the 60 allowed](figures-of-the-parts.md#a-quarter-of-a-million-groups) | met, barely |
| What cannot fit is rejected at install | `TestCascadeIsRejectedWithoutRoom`. [Guessed sizes](../bugs/plans/bug-sizes-are-guessed.md) can still overflow. | met, for known sizes |
| A dashboard with three variables fits the default fleet, split by `service`, with no request left to the store | [34 queries from summaries and 2 by agents; all 1,050 answers matched](figures-of-the-parts.md#a-dashboard-with-three-variables), on 600 hosts | met |
| The merge's cost is recorded | [7 to 8% of p99, and 26% of a run's processor time](cost-of-split-summaries.md) | met |
| No planned answer comes from raw in a rollout | [Three causes are mended](../bugs/answers/raw-answers-during-a-rollout.md). The fault was seen at 250 hosts, and did not recur at 100 even before them. | not measured |
| The history checker has partitions and moving copies | [It has](../../test/faults/history/README.md) | met |
| The reproducers of this code's known bugs pass | [All 18 that were run for this code, outages and teams hold](old-cases-run-again.md), some as adapted copies | met |

## The raw store

| Target | Result | Verdict |
|---|---|---|
| Appends, heads, sources, reads, metadata, blocks, retention, takeovers, backup, restore, import and the users' routes | [All built](../../docs/concepts/store.md) | met |
| A folder by default, and a bucket with any number of nodes from one command | [Built](../../docs/tasks/deploy.md) | met |
| Tests on MinIO and Ceph; a check of conditional PUTs; the client read against S3's documents | [Done](../decisions/s3-client.md) | met |
| A simulation with planted bugs, a model of the fence, checksums, and a comparison with Prometheus's TSDB | [Built](../decisions/object-log.md). [All 31 planted bugs are caught](../decisions/names-and-states.md#method). | met |
| An independent attempt to lose a sample | [None was lost in 204 faults](store-promises.md) | met |
| 40,000 hosts on 12 cores, with TLS, blocks and merging | [16.4 to 16.9](log-store-against-its-targets.md) before [a change that halved the cost](../decisions/values-alone.md#the-whole). [In the fleet's run](fleet-run-of-a-day.md#sizing), about 12 for 39,091 hosts over five minutes. | about met |
| The same in 64 GiB | [109 GiB in the fleet's run](fleet-run-of-a-day.md#sizing), under ceilings of 300 | missed |
| Under half of VictoriaMetrics's processor time | [0.71 at 2,500 hosts](log-store-against-its-targets.md), before that change | missed; not measured since |
| Acknowledgement on a bucket: p99 of 300 ms | [227 to 234 ms at 5,000 hosts](../decisions/values-alone.md#the-whole), with no cut. It was 340 ms at 15,000 on a shared machine. | met at 5,000 hosts |
| On a folder: a median of 10 ms | [6.3 ms](figures-of-the-parts.md#with-a-folder) | met |
| Writes resume 15 s after a kill or a pause at full load, with none lost | [16.3 to 16.7 s after a kill](../decisions/values-alone.md#the-whole), and [57 s after a pause](log-store-against-its-targets.md) under overload. None was lost. | missed |
| A folder with 250 hosts starts in 3 s | [0.5 s](figures-of-the-parts.md#with-a-folder) | met |
| A day loads through agents in half the time | [43 to 47 s, for 66 to 68](dashboard-p99.md#the-whole-row). An earlier commit took [20 to 32, for 58 to 64](targets-of-the-switch.md#what-it-cost). | missed |
| No query takes over 1.25 times as long as on 8b12857 | [0.92 to 1.29](figures-of-the-parts.md#with-a-folder); one of nine is over | missed |
| Look-ups within 1.5 times Prometheus's | [1.7 to 3.0](figures-of-the-parts.md#with-a-folder) | missed |

## The log as the only authority

[The switch's entry](targets-of-the-switch.md) has the runs of the faults, which were on small clusters with one agent dead.

| Target | Result | Verdict |
|---|---|---|
| A raw node is killed or paused, or the store restarts: no planned query is refused | [0 of 804 on a folder, and 0 of 1,332 on a bucket](../decisions/engines-on-the-log.md). A [takeover of over 45 s](../bugs/store/takeovers-that-took-minutes.md) still refuses instants. | met, at small size |
| All controllers are down: known and new hosts write, and summaries go on | [Samples were 4 to 6 s old, and a new host reached summaries](../decisions/catalog-in-the-log.md) | met |
| The store is down for 3 minutes: graphs are drawn, nobody is paged, and all is fresh in 15 s | [0 of 426 graphs refused, and fresh in 5.6 s](targets-of-the-switch.md) | met |
| The whole cluster restarts: planned queries within 10 s | [2 s](targets-of-the-switch.md). After a kill, one run served instants from raw for 10.1 s. | met |
| A host moves: only its shard is built again, and the graph stays on summaries | [27 kB pulled for 373, and no time off summaries](../decisions/rounds-from-the-log.md) | met |
| The same for a sample that is 5 hours late | [67 s off summaries over a slowed link, for 73](targets-of-the-switch.md) | missed |
| A ruler writes a series for each host: agents still evaluate | [No stand-in, for 114](targets-of-the-switch.md) | met |
| 40,000 new host names a minute for an hour: known hosts write, and no ceiling is passed | [All 1,414 writes were taken, and the aggregator peaked at 1,918 of 2,112 MiB](targets-of-the-switch.md) | met |
| A restore under load is mended in 5 minutes, with no silent hole | [35 restores took 1 to 76 s](history-checker-on-the-log.md#times) | met, at small size |
| The guessing mechanisms, etcd and Cortex go, with at least 20,000 lines | [134,047 became 111,870](targets-of-the-switch.md#the-rest). With later features bd4daec9 has 129,142, where 8b12857 had 95,830. | met |
| Each of the 16 sequences that break simpler designs is a scenario with a planted bug | [All 16](../../test/faults/simulation/README.md#stories-and-planted-bugs) | met |
| The simulation and the history checker keep their faults, and gain the bucket's | [Done](../decisions/simulation-on-the-log-store.md), and [reviewed](review-of-the-switched-tests.md) | met |
| The upgrade loses nothing, even if it is killed | [Three releases, each killed 14 to 16 times, and a real Cortex with two rings](../decisions/upgrade-to-the-log-store.md) | met |
| The 147 reproducers of old bugs run again | [108 hold, 26 cannot happen or lost their promise, 3 failed and 10 were not run](old-bugs-on-the-log.md). [A later run](old-cases-run-again.md) of 183 cases found no wrong answer, and one ceiling passed. | missed |
| No known wrong answer or loss beyond the five limits | [Three wrong answers of HA pairs](../../README.md#known-issues), and [a removed rule's alerts that nothing resolves](breaking-the-last-mechanisms.md#what-broke) | missed |
| An independent record of clients' requests keeps every promise | [175 faults and 23,121 answers](breaking-the-switch.md). That check found five bugs, which are fixed. | met |
| The whole history checker passes on a folder and a bucket, with seed 60173 and a new one | [With a new seed it passed on a folder, and 3 of 43 clusters failed on a bucket](promise-check-on-the-log.md). Seed 60173 was not run whole again. | missed |

## 500 teams

Each of these was to be measured on a running cluster of at least 1,000 agents.

| Target | Result | Verdict |
|---|---|---|
| 20,000 queries fit default nodes, and none is refused for their count | [Admitted on 1,000 agents, and 42% of an hour built in about 3 minutes](rehearsing-the-fleet-run.md#500-teams-again). [It was built whole on 100](../decisions/summaries-follow-metrics.md#what-the-whole-plan-showed), with ten minutes of samples. | missed |
| They plan in 30 s | [73 and 86 s on 1,000 agents](rehearsing-the-fleet-run.md#500-teams), and 8 to 13 s with no cluster | missed |
| 5,000 queries of absent metrics cost an agent at most 1.5 times | [1.05 times](../decisions/summaries-follow-metrics.md#what-it-gains), on three hosts | met, at small size |
| The same for 113 public dashboards | [2.8 times](../decisions/summaries-follow-metrics.md#what-it-gains) | missed |
| Aggregators and engines pay next to nothing for an empty summary | [5,004 take an engine from 225 to 2,243 ms a minute, and an aggregator from 74 to 222 MiB](../decisions/summaries-follow-metrics.md#what-it-gains) | missed |
| An edit is served in 60 s, while edits come every 10 s | [26 to 64 s on 1,000 agents](rehearsing-the-fleet-run.md#500-teams), without the teams' plan. [2 to 34 s on 12 hosts](../decisions/small-and-large-plans.md#measured). | missed |
| It takes at most a tenth of the processor time, reuses no state and mixes no generations | [0.7 to 4.6%](../decisions/small-and-large-plans.md#measured), on 12 hosts | met, at small size |
| Owners and `plan export`; an unfit query rejects only its own install | [500 owners installed in 76 s](../decisions/small-and-large-plans.md#measured), on a cluster with one series | met, at small size |
| Limits and quotas, with the offender named | [A pod was refused and named on 1,000 agents, and another taken](rehearsing-the-fleet-run.md#500-teams) | met |
| Saved ranges, weeks and months take under 300 ms | [3.4 to 9.4 ms](../decisions/one-summary-for-each-resolution.md#measured), on 80 series | met, at small size |
| A query that is drawn again and again is planned in 2 minutes | [30 and 90 s](targets-of-teams-speed-and-paging.md#teams) | met, at small size |
| The importer promises only what is served; an idle matcher costs nothing; an empty topology says what it stands for | [The five cases pass](targets-of-the-switch.md), and so do [the matcher](../decisions/a-matcher-that-changes-nothing.md) and the topology | met |
| The load generator has teams; the simulation and the history checker have two plans and their fold | [All built](../../test/fleet/README.md#the-queries) | met |
| Planned p99 under the teams' load is no worse than the 50 panels' | [On 8 hosts: 13 ms, and 44 with edits, for 7.6](rehearsing-the-fleet-run.md#500-teams) | not measured; missed at small size |

## Cost and speed

| Target | Result | Verdict |
|---|---|---|
| An agent takes half of vmagent's time | [52 to 73 ms for 58 to 74, and with a day of history 67 to 85 for 64 to 75](last-comparison.md#what-a-host-costs) | missed |
| In 12 MiB | [14 to 24 MiB](last-comparison.md#what-a-host-costs) | missed |
| Scraping 15,000 series takes no more than vmagent | [248 to 328 ms for 184 to 221](last-comparison.md#what-a-host-costs) | missed |
| 25 kB a minute to the store | [18 to 23](last-comparison.md#what-a-host-costs) | met |
| An aggregator takes 10 ms for a host's minute | [23 to 30](last-comparison.md#what-a-host-costs) | missed |
| The fleet's 160 aggregators take 48 GiB | [185 GiB](fleet-run-of-a-day.md#sizing) | missed |
| Store, aggregator and engine take no more than VictoriaMetrics | [57 to 65 ms for 33 to 36](last-comparison.md#what-a-host-costs) | missed |
| A host's day in a rollout takes its agent 1.5 core-seconds | [4.5 to 5.8](last-comparison.md#what-a-host-costs) | missed |
| And its aggregator 0.4 | [3.0 to 3.3 with four hosts](last-comparison.md#what-a-host-costs), and [about 1.7 with 24 to a shard](what-a-rollout-costs-an-aggregator.md#changes) | missed |
| An unplanned query runs where it is cheapest, or is refused at once with its cost | [Built](../decisions/queries-on-raw-nodes.md). [With over 200 real agents, engines chose them for 34 queries](breaking-the-last-mechanisms.md#what-held). | met |
| Held-out queries run at twice VictoriaMetrics's speed | [1.84, 1.85 and 2.00 times](last-comparison.md#unplanned-queries) | missed |
| None that takes it over 100 ms is slower | [One is, by 8 to 9%](last-comparison.md#unplanned-queries) | missed |
| Unplanned over 40,000 hosts, p99: an instant in 1 s, an hour in 3 s, a day in 15 s, one host in 300 ms | No time was left | not measured |
| With one query in twenty unplanned, and the rate tripled in a rollout, none times out and planned p99 is within twice its usual | [None of 19,586 timed out](../decisions/unplanned-queries-stay-on-the-store.md#what-was-measured), on the earlier store | not measured |
| Dashboard p99 under faults is back at 8b12857's | [63 to 78 ms for 70 to 74](last-comparison.md#the-final-commit). The first round of queries is 4 to 7% slower. | missed, narrowly |
| It is a fifth of VictoriaMetrics's on recording rules: 51 to 60 ms | [0.23 to 0.30](last-comparison.md#over-links-with-030-and-victoriametrics) | missed |
| In a rollout or a takeover it is within 1.5 times its usual | 0.97, 1.42 and 1.13 times in a rollout of 250 hosts. [31 ms for 37 with a raw node down](fleet-run-of-a-day.md#targets) under 40,000, whose first rollout collapsed. | met at 250 hosts; missed at 40,000 |
| Each of these is measured against 8b12857, alternately and three times | [The costs, the unplanned queries and the dashboard's p99 were](last-comparison.md) | met, but for the fleet's |

## Paging, the console, and ways in and out

| Target | Result | Verdict |
|---|---|---|
| Rules run on the engines with `--evaluate`, and notify Alertmanager | [Built](../decisions/rules-on-engines.md) | met |
| A group moves within two intervals, `for` survives, and no alert is falsely resolved | [In the simulation, and with a paused engine and a real Alertmanager](targets-of-teams-speed-and-paging.md#paging). [A later trial](breaking-the-last-mechanisms.md) found four bugs in rules, and three are fixed. | met |
| A cut-off region or an outage of the store gives one page | [In the simulation](../decisions/rules-on-engines.md#missing-data) | met |
| The same series and alerts as Prometheus | [All 332 series and 74 alerts](figures-of-the-features.md#rules) | met |
| Within 15 s of it | [9 of 74 came 16.5 to 19.9 s later](../decisions/rules-on-engines.md#rounds) | missed |
| 10,000 rules a minute leave p99 within 1.25 times | [4.4 to 5.0 ms, for 4.3 to 5.0](figures-of-the-features.md#rules), on 100 hosts | met |
| The console says that writes have stopped; paused agents are a problem; paused aggregators are one | [Each outage is one problem](../decisions/one-outage-one-problem.md), with browser tests on three regions | met |
| `terrace host`, Cancel, a rollout's progress, advice for raw queries, the console's state, a short `plan check`, and the store's logs | [Built](../decisions/one-outage-one-problem.md). The check prints 32 lines and 13 of notes, for 14,834. | met |
| Series by metric, label and host, in a second at fleet size | [47 ms for a log of 2,500 hosts, and 294 in a flood](../decisions/no-team-hurts-another.md#finding-the-cause) | not measured |
| Agents drop or relabel by rules that can be reloaded | [Built, and tried under faults](breaking-teams-and-speed.md) | met |
| OTLP, Remote Read on engines, export, and gzip and zstd writes | [Built](../decisions/otlp-and-remote-read.md), and tested with real programs but for gzip Remote Write | met |

## Readability

| Target | Result | Verdict |
|---|---|---|
| A design page of about 3,000 words, with the fault model, about eight invariants and at most 20 terms | [About 3,300 words, 8 and 20](../../docs/design.md). A test checks that the code cites each invariant, and that its test exists. | met |
| The code uses those terms, and the field's | [584 declarations were renamed](../decisions/names-and-states.md#names). Exported fields were not. | met |
| The folders show the layers | No import runs upwards, by `TestNoLayerImportsOneAboveIt`. Nine did. | met |
| A batch and a request have states, and one loop for retries | [The batch is gone, and the request has 13 fields for 24](../decisions/names-and-states.md#the-request). Two reasons to start again are outside the loop. | met for states; missed for the loop |
| No side effect in the header of an `if` or a `switch`, with a check | None, by `TestHeadersOfIfAndSwitchOnlyDeclare`. There were 532. | met |
| About four folders of tests | Four, for 21 | met |
| A README of about 600 words; known issues on their own page, with how likely each is and what has never run | [About 670](../../README.md), and [the page](../../docs/known-issues.md) | met |
| A manual of about 20,000 words, with the usual tasks | By `wc -w`, [its start, design, concepts, tasks and reference](../../docs/README.md) have about 20,000. The pages on guarantees, known issues, testing and measurements add about 6,000, and the formats 15,000. | met for those five parts |
| Releases have numbers, which `--version` prints | [0.1.0 to 0.4.0](../../CHANGELOG.md) | met |
| The journal has an index, with decisions apart from bugs | [It has](../README.md) | met |
| A newcomer can explain failover and add a kind of summary | [A model did both](../decisions/a-newcomer-adds-a-kind.md), and what misled it is mended. No fresh reader has tried since. | met |

## The whole fleet, and the last checks

| Target | Result | Verdict |
|---|---|---|
| The fleet's script passes unattended on one machine | [With 8 hosts, in 10 minutes](rehearsing-the-fleet-run.md#the-script) | met |
| And on a small cluster | [With a day on 1,000 agents](fleet-run-of-a-day.md#the-rehearsal-1000-agents), step by step, without the teams or the cut of a region | partly |
| A power cut of Ceph and the raw nodes loses nothing | [Two cuts](rehearsing-the-fleet-run.md#power-cuts): all 67 million samples of one were read back, and 433 million, from 750 of 1,000 hosts, of the other | met |
| One commit runs with 40,000 agents, 5 million samples a second and 24 hours of history | [That fleet ran](fleet-run-of-a-day.md#what-ran), but was restarted with three fixes after the load | partly |
| One shard of full hosts with a full day is measured beside it | [125 hosts on 8 cores](fleet-run-of-a-day.md#targets): day graphs in 26 s, every step in 94, and a p99 of 20 ms | met |
| The 50 panels give day graphs in 2 minutes, and every step in 5 | [13 minutes, and 52% after 33](fleet-run-of-a-day.md#targets) | missed |
| At 3,000 queries a minute under faults, p99 is under 100 ms, with none of 15,000 wrong, refused or 30 s behind | [With a day, the cluster collapsed twice](fleet-run-of-a-day.md#targets). With 65 minutes, p99 was 37 ms and none of 15,402 was refused, at most 33 s behind. | missed |
| All servers take 25 cores and 150 GiB | [38 cores and 306 GiB](fleet-run-of-a-day.md#targets) | missed |
| Acknowledgements take under 1 s at p99 | [1.7 s](fleet-run-of-a-day.md#targets) | missed |
| With 500 teams, 250,000 groups, edits and unplanned queries, planned p99 is under 300 ms and no ceiling is passed | No time was left | not measured |
| A raw node is killed, an engine emptied, all aggregators restarted and a region cut off: nothing is lost, wrong or refused | [None of 9,060 was refused, and nothing was lost](fleet-run-of-a-day.md#targets), with 65 minutes of history and outages of under 25 s. 45 of 872 totals could not be judged. | partly |
| The highest rate that holds 300 ms is reported | [5,000 a second](fleet-run-of-a-day.md#targets), with 65 minutes of history | met |
| Nothing grows with the square of the fleet, up to 200,000 hosts | [Five times the hosts cost controllers 16 times the processor time while they enrol](rehearsing-the-fleet-run.md#200000-hosts), and 19 times the bytes | missed |
| The last commit is compared with 8b12857, d78376a and the peers, alternately and three times | [abb9db08 with 8b12857](last-comparison.md). The peers and d78376a were compared with commits of one or two hours before: d78376a's p99 was 466 to 702 ms, for 62 to 94. | partly |
| An hour's soak, in which memory stays level | [Memory was level, with a small cache on the raw node, and none of 40 million samples was lost.](../decisions/soak-on-the-log-store.md) But one rate of an HA pair was 2.2% low, and aggregators' files of panes and one's open files were not level. | missed |
| The independent check of promises is repeated after the last fix, on a folder and a bucket | [632 faults at abb9db08](promise-check-on-the-log.md): no wrong answer, and none of 59 million samples lost. On the bucket, three graphs got no reply in 30 s at a load of 490, and one right answer came where the checker wants a refusal. | run, and failed |
| Each known issue is fixed, or has a record of what was tried | [Five were fixed](known-issues-tried-again.md), and each of the others has one. Three were not run again. | met |
| The README's two commands run in a fresh clone | The demo answered from summaries. On two cores `go test ./...` took 29 minutes, and [only the simulation failed, by its time limit](../decisions/layers-and-headers.md#two-cores). That package was cut to 163 s, and run again by itself. | met, after a fix |
| Each figure in the README and the manual is true of this release | Performance and scale were written again from these runs. Limits and defaults were read against the code. | met |

## Format versions

These are new since 8b12857. Some changed again under their new number, which no release had yet.
The first commit is where the number appears in the source. The last was found by reading the history of [the format's page](../../docs/formats/README.md)
and of its encoder, and not by comparing stored bytes.

| Format | At 8b12857 | Now | Introduced by | Bytes last changed by |
|---|---|---|---|---|
| The object log, and backups | | 1 | 4e4c71f8 | 36a75745 |
| A log of samples | | 1 | e0f13431 | 10052420 |
| Blocks of samples | | 1 | 3a7b9f60 | f8df3b27 |
| Replicas and beats | | 1 | 771a0ad7 | 771a0ad7 |
| The catalog's log | | 1 | c6c802ac | c6c802ac |
| The catalog's records | 3 | 5 | ccdab20f | 7d4e50b2 |
| Plans | 2 | 5 | 1e590fb9; 3 by 9caab260, and 4 by e91fe400 | 1e590fb9 |
| An agent's journal and state | 2 | 3 | c3d1bec8 | afb8098e |
| An agent's sample store | 1 | 2 | e91fe400 | e91fe400 |
| Archived panes | | 2 | ccb1255d; 1 by 9caab260 | dc2f5cfb |
| Saved panes | 1 | 4 | c83f3c02; 3 by 9caab260 | e07963c7 |
| An engine's checkpoint | No number | 2 | c83f3c02 | c83f3c02 |
| Blocks of panes | 4 | 6 | 9caab260 | 529e6629 |
| Calls between nodes, with the raw store's and continuations | 1 | 2 | 8b41d908 | 8b41d908 |
| A batch of an import | | 1 | f96d25c2 | f96d25c2 |
| Write records of `terrace-fleet` | 2 | 3 | 6979e615 | 6979e615 |

Waiting scrapes, certificates, answer logs and the envelope of state files keep their layout and their version.
**Four things changed with no new number:**

| What | How an old one is told apart |
|---|---|
| The state file `catalog` has other fields. | An old one has no position, so it is ignored. It is only a cache. |
| A fleet description is still version 1, with `store` for `raw_store`. | The old key is refused, with the steps to take. |
| A query file is still version 1, with the new optional key `expanded`. | Old files are read as before. |
| `cluster.json` is still version 2, with other flags under `settings`. | By the names of the flags. The upgrade's tests open each release's. |
