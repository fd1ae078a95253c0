# Summaries follow metrics

## Problem

At 8b12857, 5,000 queries of metrics that a host lacks made its agent 24 to 40 times dearer. By 2d896e39 an aggregator no longer asked for such panes. But every agent still compiled and reserved the whole plan,
an aggregator cached a blank result for each agent and summary, and an engine stored each empty pane. So the planner [charged every agent for everything](planning-for-many-teams.md),
and 2,910 of 500 teams' 20,000 queries were not served from summaries.

All runs here are on a 32-core machine with a load of 60 to 230, one run each.

## Options

| Option | Why, or why not |
|---|---|
| The agent skips what it lacks | It would still be sent, and hold, the whole plan. |
| A renumbered plan for each agent | Blocks carry their keys, so each would have to be rewritten. |
| An excerpt under the plan's own keys, which an agent joins to what it has | Kept. An agent with sources in several shards gets one from each. A want that it lacks fails the call as an unknown plan does, so a new metric needs no new message. |
| Engines learn which shards have a metric, and ask only those | Not built. Rightness would rest on a second copy of the roster's metrics. A blank want costs two bytes, and its reply one. |
| Select by label values too | Not built: headers have none. Of the 2,152 candidates that one host is sent, 457 have series there. Most others list other teams' services. |

Selection is by whole bundles, and is forgotten in the step that moves the roster's cut. `TestAHostThatGainsAMetricIsInItsPanes` has late, direct and replicated writes, and a planted bug.

## What it gains

Three full hosts with 30 minutes of samples, one aggregator and one engine. Times are milliseconds of processor a minute.

| Beside the 50 panels | Agent | Aggregator | Engine | Until whole |
|---|---|---|---|---|
| Nothing | 41, 14 MiB | 187, 74 MiB | 225, 54 MiB | |
| 5,004 queries of absent metrics | 43, 14 MiB | 515, 222 MiB | 2,243, 173 MiB | 19 s |
| 113 public dashboards, at 2d896e39 | 427, 40 MiB | 2,869, 1,668 MiB | 3,626, 211 MiB | 111 s, and 303 core-seconds above the agents |
| The same now | 245, 19 MiB | 339, 157 MiB | 1,060, 84 MiB | 15 s, and 3.6 |

Evaluation became cheaper between those builds too, so the agent's last two rows are not this change alone.

**The dashboards miss the target of 1.5 times.** 53 of their summaries select by a pattern of names, and so go to every agent. Trying a pattern once for each metric, and not for each series, took the agent from 230 to 144,
beside 51 without the dashboards. The host really has the metrics of about 90 more summaries, and a pattern that allows only a few names is still taken to allow all.

With profiles of agents, the planner serves all 20,000 queries from 20,628 summaries, in 8 s. With assumed sizes it takes 13 s, and guesses that metrics with the same first word are on the same hosts.

## What the whole plan showed

It was built on 100 agents with 500 thin hosts and ten minutes of samples, 2 aggregators and 2 engines. So each engine had all 18,000 summaries, where one of the default twelve has a sixth.
The shares are of profiles, and the fixes were not timed one by one.

| Found | Fix |
|---|---|
| An engine's report each second was a third of its time. | It is worked out less often, and has a compact code. |
| Sixteen lanes of each class looked through all ledgers after every change, under the lock that queries need: a fifth. | They look only at bundles that lack history, and rest after a slow look that finds nothing. |
| Marking what a round touched held that lock for 0.4 s. | All shards' changes are applied in one pass, and neighbouring times are joined first. |
| Each batch dealt the whole plan to the mergers again: 9%. | The deal is remembered. |
| The archive listed each empty window since before the first sample: 100 MB. | It begins at that sample. It also has at most 1,024 summaries, since each bundle takes a file every five minutes. |
| Measuring took an agent 0.21 s and 439 kB, and timed out on 1,000 agents. | Each selector is counted once: 0.12 s and 115 kB. The time allowed grows with the queries. |
| A refusal planned again for each change that it might offer, and outlasted its call. | A plan this large is tried once more. |

The install now takes 24 s, and the plan is whole 26 s later, for 45 core-seconds of each engine. Before the lanes rested, the times were joined and the deal was remembered, that was 66 s and 89, and once over 150 s.
At rest an engine then takes 0.16 cores and 1.1 GiB, an aggregator 0.10 and 1.6 GiB, and an agent of five hosts 22 MiB. A fleet's day of that plan has not been built.

With 30 teams on 30 full hosts, a killed aggregator and a paused agent, all 2,989 answers were right and from summaries (`terrace-fleet run --hosts 30 --agents 15 --company 30 --own 0.8`, with those two faults).
Its two aggregators and two engines took 5.4 GiB, just after their rollouts.

## Left

- An engine still spends about 0.4 ms a minute on each absent query, since every round visits every ledger.
- A late write of over 256 metrics, or a slightly late one of over 32, counts as a change of all. Engines then pull every team's panes again.
- By arithmetic, 250 hosts with the teams' 1,000 shared summaries overflow an aggregator's cache of each agent's last three minutes. A late host would then have its shard's agents asked again. That was not run.
- A summary is not measured if the host writes its metric, but has had no matching series for five minutes.

## On 1,000 agents

With 250 agents for each aggregator, staging 15,732 summaries took aggregators past their ceilings, to 2.7 GiB, and the active plan went stale. The local run had shards of 25, and did not show it.
Each merge asked up to 512 contributors at once, though only 24 calls have turns. The 2,008 that waited had entered all their wants in their caches, which no budget counts, each with a copy of its partition's summary.
That was 53% of the heap. A merge of a staged plan now asks 24 at once, a live one about 32,000 wants' worth, and caches copy no summary. **The fix has not been run at that size.**
