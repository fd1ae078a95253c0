# Changes that name their metrics

## Problem

A reply of changes had only times. One host sent 48 late samples of a metric that no query read, every 5 s, to an agent with 20,000 other
series. Each time, every summary's whole day became stale, and the agent's memos were dropped.

## Options

| Option | Why not |
|---|---|
| Name the metrics in the marker | Not built. Cortex cannot write several series at once, so a richer marker can tear. |
| One set of metrics for each reply | Not built. A sender's batch mixes punctual samples of planned metrics with the late ones, so the set would hold both. |
| A set for each marker, in the agent's memory | |

A marker whose samples are under 5 s old names nothing, since it makes no pane stale. Neither does one of over 256 metrics, one that
announces samples found in the raw store, or one that was read back from the store. All of those mean "all metrics". A reply has at most 16 sets. Past that the
newest are merged, because the oldest samples make the most panes stale.

The sample store's editions needed the same, or each late write would still have dropped the memos of day-long windows.

## Result

That agent had 25 hours of history and six planned queries. After 100 s of late samples, each query's graph of a day was asked for ten times.
One run each, over loopback, on a busy 32-core machine.

| | Agent's cores, over 130 s | Graphs not served from summaries |
|---|---|---|
| Times alone | 0.94 | 60 of 60 |
| Times and metrics | 0.04 | 0 of 60 |

Late samples still repair everything while a stand-in answers for their agent, and when an engine asks from before the agent's last 512 to 1,024 markers.
