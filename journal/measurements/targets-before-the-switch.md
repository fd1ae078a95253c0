# Targets met and missed before the switch to the log

Three pieces of work ran side by side: the known wrong answers that needed no new store, the return of split summaries, and the log store as packages of its own.
No other role uses the log store yet. Most figures are single runs on a machine whose load was 25 to 400, so trust counts and processor time over wall times.
The linked entries have the methods.

## Wrong answers

| Target | Result | |
|---|---|---|
| [HA pairs](../decisions/ha-pairs-merged-when-read.md) drop no sample, and all tiers agree | [An independent trial](breaking-ha-pairs.md) with 68 faults lost none of 514,957 samples, and none of 12,320 answers differed between paths | met |
| No kind of wrong point is more common than in the prototype | Four kinds are rarer. Torn points are 656 for about 640, and 869 for 822 on the tests' seeds. One story of `test/pairs -long` fails its ceiling for gaps, with 15 for 5. | missed |
| A leader that reaches fewer targets; one that dies with a late queue; two pairs in a group | The first is mostly mended. Seven rules were measured for the others, and each cost more than it gained. | missed for two |
| About 1,000 lines for HA pairs | 2,250 | missed |
| [Rounding](../decisions/rounding-only-for-drawing.md), timestamps of tables, [limits on series](../decisions/series-limits-answer-400.md), [old graphs](../decisions/old-graphs.md) | Each reproducer passes on real processes | met |
| [A ruler](../decisions/rulers-wait-for-a-round.md) sees every earlier write | 952 of 960 answers had an earlier `as_of`, and now none | met |
| [A half cut-off aggregator](../decisions/partial-cuts.md) costs no more than a dead one | 0 of 170 queries left summaries, for 106 of 164. One that drops only large packets is still not passed over. | met but for that |
| [Silent hosts](../decisions/silent-sources.md) are bounded, counted and warned of | 89 MiB for 399, and none refused. An aggregator's restart can lose part of the count. | met but for that |

These fixes cost processor time, none of which is won back yet:

| | 8b12857 | Now |
|---|---|---|
| An agent with a pair of 30,000 series, for 3 minutes | 10.2 s | 27.6 s |
| A raw instant query over a pair's 2,000 targets | 0.04 s | 0.22 s |
| Aggregators for a minute, with 100 agents and 16 rules a second (against the commit before that fix) | 0.6 s | 20 s |

## Split summaries

| Target | Result | |
|---|---|---|
| [250,000 groups](../decisions/serving-the-cascade.md) on default nodes, each request under 300 ms | 11 ms at worst on one agent, and 265 ms on 16, within the budgets | met with less history |
| The same with a day of panes | 30 minutes were built on one agent, and 6 hours on 16. A day on one agent would take over an hour. | not measured |
| What is admitted keeps up | The one agent's instants lagged 58 s of the 60 allowed. Aggregators and engines took 12 to 40 times their estimate. | barely |
| The service dashboard leaves no request to the store | 34 queries from summaries and 2 by agents. All 1,050 answers matched. With All selected it takes up to 2.3 s. | met |
| [No planned answer from raw in a rollout](../bugs/answers/raw-answers-during-a-rollout.md) | It did not recur at 100 hosts. Three causes that the simulation found are mended. | unproven |
| [The cost of the merge](cost-of-split-summaries.md) is recorded | 7 to 8% of p99, and 26% of a whole run's processor time | met |

## The log store

[Its own entry](log-store-against-its-targets.md) has each row. It met three: no loss, a folder's acknowledgement (6.3 ms), and a folder's start (0.5 s).
It missed cores (16.4 to 16.9 for 12), memory, half of VictoriaMetrics (0.71), the bucket's p99 (340 ms), takeover (16 to 57 s for 15), a day's load, one query of nine, and look-ups.
40,000 senders and the store did not fit one machine of 32 cores together, so there are no valid times at full load. Decoding Remote Write is 57% of its processor time, and is where tuning should begin.

[An independent trial](store-promises.md) with 204 faults lost no sample. It found 15 bugs of memory, repair and liveness, and two are open.

## What the switch must know

- A pair's write must widen its header by `replica.Watch`, and not always by 2 minutes back. [That rule](../decisions/ha-pairs-touched-the-past.md) sent 16 of 19 joins to raw. `samplelog` still has it.
- An upgraded pair has three times its series for some hours. Those past the limit must get a 503 and not a 400, as in the embedded store.
- `storage/upgrade` carries samples and metadata, and needs `storage/headlog`. It reads no catalog, so source labels, queries, open losses and waiting scrapes remain. At 450 ns a sample it is slow.
- A gap reaches 106 hours back, since direct writes do. A restore's gap has no start, since a lost import may be of any age.
- Agents do not mend the gap that `repair-block` writes.
- `test/ledger` is too long for CI. Run it with `TERRACE_TEST_LEDGER=1`.

## CI

With all of this, running every package at once put the load at 140. Tests that keep real time then failed: enrolments timed out, and 12 upgraded clusters refused queries.
The run took 1,691 s, with other work on the machine. The suites with no real clock now run at the lowest priority beside the others, and upgrades run six at a time.
That avoids the refusals after an upgrade and does not mend them, so they are a known issue. The next run took 1,083 s, with the peers already built.
