# Targets met and missed in the switch to the log

Agents, aggregators, engines and controllers now run on the log store. Claims, markers, lives, stamps, pulses, receipts, audits, flags, the embedded TSDB, etcd and Cortex are gone.
Most figures are single runs of small clusters, on a 32-core virtual machine whose load was 25 to 280 and whose host took up to a third of its time.
[Reasons for the store's part](../decisions/a-pairs-header.md) and [for its gaps](../decisions/one-warning-for-a-restore.md) are apart.

## How it was done

The four roles were rewritten side by side against messages that were fixed beforehand, on a tree that did not build. The old client was deleted first, so the compiler listed what was left to do.
Unit tests got a real store on a fake clock, in place of a fake one. The demo ran on the first build. Keeping both stores behind one interface for a while was not tried: markers and positions have no common form.

One thing differs from the design. `sources_behind` has a call of its own, made only for sources whose headers have moved. Putting it in the reply with panes would have changed the census too.

## Faults, with one agent dead

| Fault | Target | Result | |
|---|---|---|---|
| [A raw node is killed or paused; the store restarts](../decisions/engines-on-the-log.md) | No planned query is refused | 0 of 804 on a folder, and 0 of 1,332 on a bucket. Lag reached 39 s of the 60 allowed, on tiny logs. | met, at small size |
| [All controllers are down](../decisions/catalog-in-the-log.md) | Hosts write, and summaries go on | Known hosts' samples were 4 to 6 s old, for 87 to 89. A new host reached summaries. | met |
| The store is down for 3 minutes | Graphs are drawn, no page, fresh in 15 s | 0 of 426 graphs were refused, and all was from summaries 5.6 s after. For a second, raw answers showed healthy hosts as missing. | met |
| The whole cluster restarts | Planned queries within 10 s | 2 s. After a kill, 6 of 414 were refused in the first 0.1 s, and one run served instants from raw for 10.1 s. | met |
| [A host moves](../decisions/rounds-from-the-log.md) | Only its shard, and the graph stays | 27 kB pulled for 373, and no time off summaries for 67 s | met |
| A sample is 5 hours late | The same | Only its shard is evaluated, but the engine pulls each touched pane whole. Over a slowed link the graph was off summaries for 67 s, for 73. | missed |
| A ruler writes a series for each host | Agents still evaluate | No stand-in, for 114. 0.95 s of processor a minute, for 3.0. | met |
| [40,000 new host names a minute](../decisions/room-for-sources.md) | Known hosts write, and no node passes its ceiling | On default nodes the flood got 400 after 13 minutes and 524,000 names. Over the hour all 1,414 writes of known hosts were taken, and all 707 queries came from summaries. The aggregator peaked at 1,918 of 2,112 MiB, and the raw node at 5.1 GiB. New hosts of that shard stay shut out until retention. | met |
| [A restore under load](history-checker-on-the-log.md) | Mended in 5 minutes, and no silent hole | 35 restores took 1 to 76 s. 20 agents sent 7.2 million samples in 3.1 s. | met, at small size |

## The rest

| Target | Result | |
|---|---|---|
| 20,000 lines of source are gone | 134,047 became 111,870, with 1,090 new ones for the planner. That is still 16,000 more than at 8b12857. | met |
| [The upgrade loses nothing](../decisions/upgrade-to-the-log-store.md) | All three releases, each killed 14 to 16 times on the way, and a real Cortex with two rings. That move was not under load. | met |
| [Each sequence of the design's review is a scenario](../decisions/simulation-on-the-log-store.md) | 15 of 16. The last needs two plans. | met but for that |
| [The old bugs' scripts](old-bugs-on-the-log.md) | Of 147: 108 hold, 26 cannot happen or lost their promise, 3 fail and 10 were not run. None showed a silent loss or wrong answer. | partly |
| [An independent record](breaking-the-switch.md) keeps every promise | It found five bugs in rare repairs, and [a reading of the code](reading-the-switch.md) three more. Each was fixed. | see its entry |
| No wrong answer is known beyond the five limits | The README has seven rows. Three are of HA pairs, and were not touched. | missed |
| The history checker passes whole, with two seeds | A whole run needs 40 minutes of an idle machine. See [Guarantees](../../docs/guarantees.md#results) for what has run. | missed |

## What it cost

8b12857 against 2e7af7c, alternately and three times each, on an idle machine with 32 AMD EPYC cores. So this includes [split summaries](cost-of-split-summaries.md). None of 6,084 answers on either side was bad.

    compare run links --no-peers --loads faults --rounds 2 --phase 5s --seed 81233

| | 8b12857 | Now |
|---|---|---|
| p99 under faults, first set of queries | 75.7, 66.6, 86.7 ms | 77.8, 81.5, 87.3 ms |
| The same, second set | 55.7, 58.7, 63.2 ms | 61.9, 64.1, 78.6 ms |
| Median | 2.0 to 2.1 ms | 2.3 to 2.5 ms |
| Loading 145 million samples | 58, 61, 64 s | 20, 30, 32 s |
| Summaries are ready after that | 3, 3, 8 s | 72, 57, 70 s |
| Processor time of the whole run | 1,571, 1,507, 1,595 s | 1,287, 1,735, 1,852 s |

p99 is 8 to 9% higher at the median of the runs, about as before the switch. A day loads in half the time, but its summaries are ready 26 to 31 s later. Why was not traced.

## Many teams: the planner and the importer

| Target | Result | |
|---|---|---|
| [20,000 queries fit, and plan in 30 s](../decisions/planning-for-many-teams.md) | 11 to 13 s. 17,090 are served from summaries, and 970 from raw. That plan was never built whole. | partly |
| The importer promises only what is served | Its five cases pass, and so does `__ignore_usage__=""`. | met |
| [Weeks and months](../decisions/one-summary-for-each-resolution.md) | 738 MiB for 18 GiB, and 3 to 10 ms on 80 series. A 30-day SLO needs 61 days of retention. | met, at small size |

Owners, the small plan, quotas, `auto`, and summaries only for the agents that have their metrics are not begun.

## What the next work must know

- **Overload after a restore is avoided in CI, and not mended.** Every graph is raw until the plan is built again. Beside other suites, four of the history checker's clusters had queries past 30 s or refused.
  An engine of 2 cores has three slots for slow raw queries, holds one while it waits for the store, and learns wall time as cost. That is a guess, with no profile. CI now gives those stages a quiet machine.
- The history checker does not judge the values of answers that warn of an unmended gap: 3% of all. The simulation does.
- The soak ran once, for 6 minutes of its 62, and failed: seven measures of memory and disk had not levelled off.
- A source's limits on series now count only active ones, since history of 500,000 short-lived pods was refused. So they bound no backlog, and a series that is listed twice in a write, old sample first, passes them.
- An engine that offers a lost plan after a user has installed a newer one makes all engines keep the older. A second restore then loses the newer install.
- Some calls between aggregators and agents are still cut by the count of sources alone, and not by the size of their names.
- A seed of the simulation costs 3 core-seconds, for 1.2. Its five commands take about 130 core-minutes.
- A planted bug of the log no longer compiled, and so hid those after it. It is mended.
- Three planted bugs went uncaught in CI. One acknowledged a failed write only after its caller had given up, and now does so for any failed write.
  For another, a race with the first pull was a wrong guess. Stories drew their ids and nonces from the system's randomness, and the third was missed in 21 of 96 runs. Those are now seeded, and a planted bug gets up to eight seeds.
  Nobody else has checked these changes, or that of `TestAnAgentsKeyReadsNoOtherHost`, which now asks the emptied agent before it expects a refill.
- `test/ledger` passed but for one node at 257 MiB under a ceiling of 256.
