# Trying dated answers, pairs, the export, restores, alerts and rollouts as a user

A model that wrote none of the code tried them from the manual, on real processes, on a folder and on MinIO. It had four cores of a busy machine, and small loads.
A real Prometheus was the oracle, except for restores, where the record of acknowledged writes was. Each figure is of one run.
The scripts are in `test/faults/open/testdata/witnessed/by-hand`, and need `testdata/restores` in `PYTHONPATH`.

## What failed

| Id | What happened | State |
|---|---|---|
| 29.2 | After a raw node's pause of 80 s, its own answers stated an `as_of` that was 79 s old, past `max_lag` and with no warning. It took an engine's delayed call for a slow clock. The values were right. | Fixed. The script passes on 062a127e. |
| 29.3 | A label that changed just at a pair's change of leader was absent from one scrape, or came from the other replica's. Also in 0.4.1. The seeded test had left that series out of its check of whole rounds. | Fixed in 97582253 for intervals of up to a minute |
| 29.4 | An emptied agent was named after a restore, but second values took its lost samples' places before it was given up. | Fixed. The script passes on 062a127e. |
| 29.5 | An engine that starts on an empty disk does not name a cut-off region in raw answers until its first round. That took 2 s with other aggregators up, and had not come after 10 s with none. The values were right. | [Fixed](../bugs/answers/an-engine-without-rounds-named-no-region.md) |
| 27.1, the rest | After its first fix, a quantile of `increase` that was served from a summary of `rate` differed from Prometheus, and now from raw too, at 196 of 2,370 points. | Fixed. On 2894c95a, 8 queries equal Prometheus by each of 4 routes. |

## Dated answers, and a cut-off region

`dated-answers.py` ran on 083ce669, with 48 hosts in two regions and 14 planned queries. Some have bounds that are wide, infinite or open.
Clients asked for graphs and for present and past instants, for drawing and not. Each point was compared unless a write that it reads was in doubt at its `as_of`.

| Fault | Store | Result |
|---|---|---|
| The store refuses connections for 3 minutes. Then it stalls for 3, while an engine and an aggregator restart. | Folder, and MinIO | 574,000 points were right. 2,400 answers were out of date, 400 less precise and 250 left steps out, and each said so. None that left steps out was empty. No other request got such an answer. |
| A region's agents are frozen for 90 s. Then its aggregators are too, for 400 s, while an engine is emptied and another aggregator restarts. | MinIO | 454,000 points were right. The region was first named 25 s after its last write, both times, and by every answer from 45 s on. |

No answer warned in health. On MinIO, no planned request for drawing was refused, but 11 of about 1,700 took from 1.7 to 12 s during the outages. The folder's refusals were as many, and were not sorted.

On 2a980d9c the store's faults ran again on MinIO, and the region's on a folder. No point was wrong, and the region was named after 22 s. That run found 29.5.

## Two real Prometheus servers

`two-real-servers.py` has 30 targets that are scraped every 10 s, with a label that changes every 70 s. Both servers write to each cluster.
They go through reloads, a late queue, another across a kill of the raw nodes, a kill, a stalled store and a rolling restart. A read showed 66,000 samples.

| | 0.4.1 | 306b5e49, on a folder and on MinIO alike |
|---|---|---|
| Scrapes shown in part, while a queue is late | 354 | 0 |
| The same, across a kill of the raw nodes | 835 | 1 |
| Scrapes shown in part in the end | 12 | 12 |
| Samples that neither server has | 11 | 0 |
| Drawn requests refused, of 500 | 14 | 0 |
| False resets, gaps, or points at which summaries differ from the store | 0 | 0 |

The only samples that a cluster lacked were those that the killed server had not sent. Two earlier runs, on 083ce669 and 33302829, had the same kinds of flaw.
Those were listed one by one for the folder, and each was 29.3.

A last run had the fix of 29.3, built just before it landed, with the merge of 97582253. It found **no flaw,** on a folder or on MinIO.

## The export

`export-of-a-backlog.py` sends 30,300 samples of five hours to a Prometheus that takes nothing out of order.

| The receiver answers 400 | Lost on 083ce669 | Lost on 8293080b |
|---|---|---|
| To every sample, for 40 s | 4,073 | 0 |
| For 7 s | | 0 |
| For 60 s, and the export is killed four times | | 0 |
| For 20 s, and others have fed it, so that only the last hour can arrive | | 0 of 6,060 |
| To 60% of requests at random, for 40 s | 5,216 | 612 |

The last loss is logged, and the manual allows it: those samples were refused alone twice, while others were taken. Probes are left in the receiver after the last two cases.

## Restores with emptied agents

`restores-with-emptied-agents.py` has 11 agents that are emptied, put back, restarted or killed at different moments around the loss. A rival offers second values throughout.
It ran on 062a127e after a restore, a restore that could not read the old store, a snapshot, and such a restore with the aggregator lost too.

No second value got in, and no query passed with samples missing. Agents that had refilled resent everything. Each that could not was named until it was given up.
The exception was the agent on an old disk with no witness, as limit A says. After a snapshot, agents that had refilled are named although they lack nothing.
Three more runs, on 319774f4, moved a host to an agent that the backup lacked, and kept that down. No second value got in. The agent was named, unless no witness was left.

## Alerts

`rules-on-a-bucket.py` ran with a real Alertmanager, on 897b9a83 and 306b5e49. With a paused bucket and a killed engine, and with all engines down, no point, page or sample of `ALERTS` differed.
So two incidents in one wait each paged. With a very late host, and with a lost region, nothing paged twice, and the pages differed only as promises 3 to 5 allow.
`ALERTS` then still differed 225 s after the backlog, and was right after 480 s. The manual now states that delay.

## Rollouts

`rollouts-under-faults.py` builds a day's history again and again, under late writes and faults. After each rollout it compares every step of every query, on each of three engines.

Nodes of each role are killed, and agents, aggregators and engines are also paused or emptied. A rollout took about 5 s without faults, so only the first of its three faults was sure to meet it.

| Commit | Store | Rollouts | Points compared | Wrong |
|---|---|---|---|---|
| 083ce669 | Folder | 3 | 870,000 | 0 |
| 2894c95a | MinIO, with two restores | 4 | 1,160,000 | 0 |
| dbc5c73e | Folder | 8 | 8 million | 0 |
| 6ffc671b | Folder, with more emptied engines | 7 | 6.7 million | 0 |
| 6ffc671b | MinIO, two runs, with one restore | 5 | 4.2 million | 0 |

The [new design for history](../decisions/history-in-swaths.md) was not merged, and so was not tried.

## The tester's own mistakes

- The first two runs of the pair held the queue of a replica that was not leading, or read only after it had caught up. So they say nothing about late queues.
- The judge first demanded "out of date" of a drawn answer that reaches a gap, where the gap's warning is what the manual promises.
- The first restores had a refilled agent that never wrote again, and so had no reason to refill. The moved host's former agent also kept running, and fetched a copy.
- An older checker, written for 0.4.0, was run once. It found 29.2, and no wrong value. It also flagged the new warning of overdue hosts, and one answer from an older generation, which was not traced.

## Not tried

Large loads, real partitions of the network, wrong clocks, pairs that are slower than 10 s, an export to any receiver but Prometheus, and the controls of most scripts.
