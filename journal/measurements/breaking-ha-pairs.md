# Trying to break HA pairs and the new outage rules

[Merging replicas when read](../decisions/ha-pairs-merged-when-read.md) was checked from outside, by someone who wrote none of it.
Scripted senders wrote to real processes with the embedded store, on a busy machine. Each figure is one run.

## The storm

Eight groups of two or three replicas sent 45 minutes of history and then went on live, at intervals of 5 s to 2 minutes, under both replica labels.
They had counters, both kinds of histogram, changing labels, staleness markers, rules' outputs and stamped samples. Replicas stopped, lost targets,
took new names, stalled one queue, sent old backlogs and used different agents.

Nine seeds, on successive builds, met 68 faults: kills of every role, emptied and frozen agents, senders that moved, and rollouts.
Senders paused for each comparison until `as_of` had passed them. Graphs were refreshed in between, to keep caches warm.

| Promise | Checked | Broken |
|---|---|---|
| Summaries, agents, stand-ins and `source=store` agree with `raw_query`, for any span and step | 12,320 answers, of which 6,270 came from summaries | 0 |
| Each replica's acknowledged samples are stored | 514,957 samples | 0 |
| Beats and the reserved label are hidden | 1,540 look-ups | 0 |
| No write waits for another replica | The slowest that succeeded took 2.3 s. | 0 |

A planted store that always said `keeps_past` gave 27 wrong answers of 560, so the storm does see stale panes.
It did not meet the rarer case that 3f51ac67 mends.

## What broke

No find came from the storm. They came from reading the code, from running 8b12857 alongside, and from trying further kinds of cut.

| Trial | Result | Now |
|---|---|---|
| A pair at 74% of the store's series limit is upgraded. | 26,155 of 40,000 live series got a 400 from both replicas, and were lost. The head holds old series and both copies. | They get 503. The changelog says to make room first. |
| A replica dies, and its partner ends 30 targets within 5 minutes. | All counted as behind, and then as silent, with a warning. | Fixed |
| Hosts stop, and a rule that keeps `instance` goes on for its window. | None of 20 counted as silent, from a window of 5 minutes. | Fixed |
| A healthy pair of 2,000 targets writes for a minute. | 16.5 CPU seconds in the store, against 0.16 on 8b12857. Each write held two elections for each target. | 1.15 |
| 500 replicas share one target. | Writes timed out. | A write takes 5 ms. A read still takes 1.8 s. |
| A healthy pair scrapes every 5 or 10 minutes. | Both replicas' samples showed. | Both trials pass. Over 5 minutes is a stated limit. |
| The leader alone loses a series. | A lasting hole of 65 to 90 s, against 5 to 15 s on 8b12857. | A stated limit |
| The store is frozen, and a graph has a timeout of 5 s. | It timed out. Without one, each refresh took 9.6 s. | [Fixed](../decisions/old-graphs.md) |
| An aggregator loses its packets of over 1,400 bytes, for 85 s. | Summaries refused 26 to 35 of 170 queries, in three runs. None was wrong. Rounds are small and pass, and calls for panes hang. | Open. Hedging those calls would also double slow pulls of history. |

An unplanned instant query over those 2,000 targets takes 0.22 s, against 0.04 s on 8b12857.

## What held

| Trial | Result |
|---|---|
| A healthy pair goes on in a folder of 8b12857. | 0 of 8,784 points had a reset, a gap, a double or a torn histogram. |
| The leader dies, with 18 mixes of interval, offset and window. | Asked live, `rate` is empty about as long as on 8b12857. Afterwards no hole remains, where 8b12857 kept some. |
| An agent at its series limit refuses one whole replica. | The guess was that its beats would make it lead. All 160 points showed. |
| Rulers ask just after late writes, while each role is killed. | All 1,344 answers came from summaries, and had the write. |
| Seven mixes of headers, `draw` and size | 12 of 84 answers were rounded, all rightly and within their bounds. |
| 200 graphs at once, with a dead agent and a dead or frozen store | All were drawn, with the warning. A graph with `@ end()`, or longer than the history, is refused. |
| Six other partial cuts of aggregators | 0 of 1,014 queries were refused or wrong. The lag was at most 25 s. |

Not tried: real Prometheus servers, Remote Write 2.0, TLS, Cortex, and pairs with over an hour of history.
