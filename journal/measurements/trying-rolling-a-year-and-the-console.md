# Trying a rolling upgrade, a year of SLOs, the console and fresh seeds of rules

**Done by** a model that wrote none of these features, on real processes built from 87c5c562 unless a commit is named. Each trial ran once, on at most three cores of a busy machine.

## Rolling

We followed [the page](../../docs/tasks/upgrade.md#roll-to-the-next-release) there and back, with what its test lacks: certificates, rules, a real Alertmanager, `terrace start`, and machines with several roles.
The cluster had two raw nodes on MinIO, two machines with a controller, an engine and an aggregator each, and four agents.
No later release exists. So the next one was this source with every call renamed that may change, and with a cut each minute. Both thus have the same formats.

| Check | Outcome |
|---|---|
| Writes | Each got a 204 at its first try. All 1,220 samples were read back. |
| Graphs, from both engines each second | None was wrong, and all came from summaries. Only an engine that was restarting gave no answer. |
| A recording rule | Its 20 points were right, with no gap. |
| Alerts | The one that always fires paged once, and was never resolved. Two on missing data did not page. |
| The page's signs to go on | `terrace store status`, `terrace wait` and `terrace_build_info` each showed what the page says. |
| An install by the other release's command, in either direction | It worked. |
| Status while two releases run | **It calls the other release's nodes late or down,** and advises a restart or a removal. The page now warns of that. Status still does not name the release. |

The page has one guard, that an earlier release takes a stop. Nothing enforces it, so we rolled from 0.4.1 against it, on MinIO.

| Step | Outcome |
|---|---|
| One raw node is new, then both, then the agent. | Writes and summaries went on. Queries from raw got 503, until the engine was new too. |
| The only new raw node stops. | The old one refused its logs, and named the format. Writes got 503. |
| All nodes go back, with no restore. | The same |
| All go forward again. | The count of samples was at least that of the acknowledged ones. |

`TestRollingToAReleaseThatRenamesItsCalls` passed on a541afde, in its first run since agents open their links. It had 10,650 right answers, none wrong, and 217 refusals that a fault allowed.
All 530,086 acknowledged samples were read back. It takes 11 minutes, and CI does not run it.

## A year of SLOs, with certificates

Both clusters ran as `terrace up --tls`, with the rules of [the page](../../docs/tasks/keep-a-year.md).

| Trial | Outcome |
|---|---|
| One of two hosts is 150 s late, and the export is then killed for 70 s. | The second Terrace first had two low points. In the end all six equalled the first Terrace's, and the expression on the raw samples. It got no other metric. |
| `ExportIsBehind` | It fired before the export began, and ended after. We did not stop the export for its hour. |
| An imported year of four series, drawn by days | Right, in 0.2 s |
| A broken or empty `--match`, or a team's certificate | The export exited with the reason. |
| No `--certs`, at the public port | It warned at once, and named the flag. |
| No `--certs`, or another cluster's, at the peer port | It was silent for 30 s, and then warned in the words of TLS. **That names no remedy.** |

## The console

This was the README's demo in headless Chromium, with the series of 122 teams added, and the queries and rules of three.

| Trial | Outcome |
|---|---|
| The demo's query | It came from summaries. Two graphs of an hour had the store's 14,836 points, to 5e-14. |
| Costs | All 124 owners were listed, and the filter found the last team. The counts of series that we looked at were right. |
| The raw node is paused for two minutes. | Each page that we opened named the store. An open graph said that it was 80 s old, and a new one had the warning. Costs showed series as unknown. |
| The controllers are paused too. | A new page said "Loading…" for 15 s, and then that the state of writes is unknown. |
| A rule waits for the paused store. | Its owner was charged those 15 s, as the manual says of waits. |

## The scripts of closed bugs

The four of the export's losses hold, against real Cortex and VictoriaMetrics, and so does that of pod churn.

Of the 34 on rules, 31 hold on 0e8fb7e1. The other three expect what the ruler no longer does, and their successors in `test/faults/paging` hold.
One of those allows 70 s for a mend, where its original allowed 30.

## Fresh seeds of the rules' test

| Seeds | Code | Passed | Failures |
|---|---|---|---|
| 500 from 1100000 | 87c5c562 | 498 | [A wrong check](fourth-review-of-tests-and-limits.md#changed-tests), and [a second stale marker](../bugs/rules/an-alert-ended-twice-after-a-restore.md). No page was lost. |
| 500 from 1200000 | The same, with both put right | 500 | None |

Each run took about an hour of one core. Three runs of four have now found something, so rarer flaws are likely.

## Later changes

| Change | Trial | Outcome |
|---|---|---|
| A shard keeps one sum of its punctual hosts. At first that took 256 summaries, which no fault test has. | On 0e8fb7e1: 300 summaries, 24 hosts and 6 agents for 7 minutes. Hosts were late, moved and gained metrics, and agents were killed and paused. | All 1,653 graphs came from summaries. Their 22,217 points were within what had been acknowledged and sent, which left one value for 19,945. |
| Panes are asked for and cached in new ways. | On 45c7ac3c: random queries on untidy data against a real Prometheus, in two runs of 4 minutes | No answer of about 5,800 differed, but for three that the store shared, which we did not trace. |
| That sum is kept for every plan. | On 2bff9692: the first trial again, with another seed, and the 15 scripts of closed bugs on tiers and answers | None of 17,381 points was wrong, and all 15 hold. |
| A refused port halves the wait for a takeover. | On 2bff9692: one of two raw nodes on MinIO was killed, with certificates. | Writes stalled for 6.0 s, and the count of samples was exact. |
| Repairs overtake swaths, and engines keep a root's slices. | On 04140b5f: 300 fresh seeds of the simulation, from 4400000 | None failed, in 51,952 answers. |
