# Targets met and missed: teams, speed and paging

Most figures are single runs on a busy 32-core machine. Those with 1,000 agents are from [the rehearsal](rehearsing-the-fleet-run.md), between machines.

## Wrong answers

The README had seven rows, and has three.

| Was | Now |
|---|---|
| [An emptied store answers](../bugs/store/bug-emptied-store-answered.md) | Fixed. One that a new sender writes passes for new, which is limit A. |
| [A late warning after `repair-block`](../bugs/store/warnings-that-came-late-or-ended-early.md) | Fixed, with an early `clear-gap`. |
| [A partial Cortex bucket](../decisions/upgrade-to-the-log-store.md) | Refused. |
| [`sources_behind`](../decisions/backlogs-from-headers.md) | Two cases are fixed. The third was judged no bug, and its test inverted: a late host that the query cannot read is not counted. A review noted that the promise only implies this. |
| [Three rows of HA pairs](../decisions/slow-pairs-and-holes.md) | Two are fixed, though a late queue can now mix two scrapes' buckets. Slow pairs are mostly fixed. False resets and torn points rose by 6 to 7% in random mixes. |

Speed work began with one row left: pairs that sample over an hour apart, taken for limit E. [An independent trial](breaking-teams-and-speed.md) then found healthy slow pairs that counted twice. A rare remainder of that is open, and so is a source that counts as both behind and silent.
So the target of no known wrong answer is **missed**. For 24 minutes main acknowledged and dropped writes that had only metadata.

## Teams

| Target | Result | |
|---|---|---|
| 20,000 queries fit, and plan in 30 s | 8 to 13 s from a topology. With 1,000 agents to measure, 73 and 86 s, and the build has not ended there. | missed |
| [Absent metrics cost an agent 1.5 times](../decisions/summaries-follow-metrics.md) | 1.05 for 5,000 queries, and 2.8 for 113 dashboards | partly |
| [An edit in 60 s, for a tenth of the time](../decisions/small-and-large-plans.md) | 2 to 34 s and 0.7 to 4.6% on 12 hosts. 26 to 64 s on 1,000, without the teams' plan. | partly |
| Owners, and `plan export` | 500 owners installed in 76 s, on a cluster with one series | met, at small size |
| [Limits and quotas](../decisions/no-team-hurts-another.md) | With 1,000 agents, a pod was refused and named, and another taken | met |
| `auto` in 2 minutes | 30 and 90 s. It also builds again what a staged plan is building. | met, at small size |
| Planned p99 with the teams, and weeks, on 1,000 agents | Not measured | missed |

## Speed

| Target | Result | |
|---|---|---|
| [An agent: half of vmagent, in 12 MiB](../decisions/rows-and-sheets.md) | 69 ms for 8b12857's 147, which is 1.06 times vmagent, in 17 MiB. With a day of history 1.44 times, in 21 to 27. | missed |
| Scraping 15,000 series as vmagent | 303 ms for 949, which is 1.79 times | missed |
| [25 kB a minute to the store](../decisions/values-alone.md) | 19.6 on average, for 145 | met |
| [An aggregator: 10 ms, and 48 GiB in all](what-a-rollout-costs-an-aggregator.md) | 17 to 22 ms, as before. One with 250 agents still takes 1.9 GiB. | missed |
| Servers as VictoriaMetrics | The raw node's time halved. The sum was not measured on an idle machine. | not shown |
| A host's day: 1.5 and 0.4 core-seconds | 6.6 and about 1.7 | missed |
| [Held-out queries at twice VictoriaMetrics's speed](../decisions/queries-on-raw-nodes.md) | 1.4 to 1.6 times, and one is 11% slower. Tuned ones 3.2 to 3.4. | missed |
| [The main number: a fifth of VictoriaMetrics](dashboard-p99.md) | 80 to 83 and 63 to 66 ms, where 8b12857 took 69 to 79 and 65 to 73. The target is 51 to 60. | missed |

## Paging

| Target | Result | |
|---|---|---|
| [The same series and alerts as Prometheus](../decisions/rules-on-engines.md) | All 332 series and 74 alerts | met |
| Within 15 s of it | 9 of 74 came 16.5 to 19.9 s later | missed |
| 10,000 rules leave p99 within 1.25 times | Unchanged, with 100 hosts | met |
| A group moves with its alerts; an outage gives one page | In the simulation, and a paused engine with a real Alertmanager | met |
| [The console and status](../decisions/one-outage-one-problem.md) | Browser tests on three regions. Status shows nothing if senders stop while their agents answer. | met |
| Finding a blow-up in a second at fleet size | 47 ms for a log of 2,500 hosts | not run at that size |
| [OTLP, Remote Read](../decisions/otlp-and-remote-read.md), export, gzip and zstd | All with real programs, but for gzip Remote Write | met |

## What the next work must know

- **No whole fleet script has passed between machines.** A day of the 50 panels was half built after 9 minutes at eae95991, and has not been timed since. The teams' plan would take hours.
- Two power cuts of Ceph and the raw nodes lost nothing.
- **[The history checker](history-checker-on-the-log.md) has not passed whole,** and its clusters on a bucket failed under overload. It needs a machine with nothing else on it, and fewer than 14 clusters.
  Only CI's few faults and three others have run since 2d896e3.
- **The soak ran its 62 minutes at 2d896e3, and failed.** No answer was wrong. Four raw queries passed 30 s. The raw node's memory went 187, 322 and 615 MiB by thirds: its heap rose until minute 36, and then swung between 310 and 570 MB.
  Five nodes' disks were not level. The two that were looked at go up and down, probably with the plans. None of it was traced.
- The simulation's disks do not reach the agents' rows and sheets. A property test and the independent trial's runs cover those.
- Sending unplanned queries to agents needs 200 of them, and has run only against fakes.
- A join's copied labels were not charged, which took an engine of 320 MiB to 625 once in CI. Joins that copy over 256 bytes now go to the charged path. Other layouts of the kernels are still uncharged while they are built.
- Raw nodes refused a query whose work was done, in 91 of 300 runs of one test. A query may now wait as long as it has worked.
- `TestConsoleOfARealCluster` failed once under a load of 160, on an error's underline. That was not traced.
- Two rows of the known issues have no marked test: the teams' slow build, and an edit that holds up others.
- Enrolment costs controllers nearly the square of the fleet, about a core at 200,000 hosts.
- Plans have version 5, and the agent's log changed within disk version 3. Neither is released.
- `TestTwoPrometheusServersCountOnce` once got 0.76 of its rate. By the logs its 20 s window had 15 s of scrapes. It now waits for a full window, with the same tolerance.
