# Which sources are behind

## Problem

A source counted as behind when its newest series was overdue, with intervals capped at a minute. Four cases showed that wrong.

| Case | Was | Is |
|---|---|---|
| One of a sender's queues is 45 s late, and holds a histogram's lower buckets. The p99 reads 9.9 for 0.099. | 0 | 1 |
| A host is scraped every 2 minutes, and its last sample is 80 s old | 1 | 0 |
| The late host lacks the metric, or runs another service | 1 | 0 |
| 20 hosts have caught up, and a raw answer holds all their samples | 20, until the next round | 0 |

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Keep one due time for each source, taken from its oldest series | Any late or dead series would mark every query, and make every answer uncacheable. |
| Count in the panes, as one more summary for each input | It is exact for a planned selector. But it doubles the summaries, and says nothing of filters or raw answers. |
| Send the labels of each overdue series | 1,500 series for each silent host, each round. |
| Count from the samples that a raw answer read | A short window holds no sample of a late host, so it would count none. |
| Due times by metric, and up to 8 values of each label by source | |

Metrics travel as 32-bit hashes, since a collision only counts a source for one more query. Agents report what falls due later as
well, so that an agent that pauses costs no read of the raw store. Aggregators pass on only what is overdue, and each set of metrics once.

A raw answer asks the store about the last round's suspects. Starting a round for it would call all 40,000 agents for each rule that a ruler evaluates.

## Cost

`go test -bench 'Progress|Behind' ./internal/storage/samples ./internal/protocol/pull`, one run on a busy 32-core machine.
A host has 1,500 series in 150 metrics. A round comes about every 10 s.

| Where | Cost |
|---|---|
| An agent's memory | 16 KiB more for each host, by its own estimate. A series takes 48 bytes, as before. |
| An agent's round | 54 µs for one host, 10 ms for 100 |
| Agent to aggregator | 1,066 bytes a host, for about 25 before |
| Aggregators to one engine | Nothing for a punctual host. 234 kB a round with 400 of 40,000 behind, and 9.8 MB with all. |
| One query, by a scan of the sources | 75 µs with 400 behind, and 51 ms with all. Twice that while its panes are being repaired. |
| One query, by an index of metrics and labels (beca046) | 5 µs and 0.12 to 0.15 ms, for a time and a service that were not asked before. The index takes 37 to 74 ms a round with all behind. |

Remembering counts by selector was not tried: with 500 services and a new time every 15 s, most queries would be the first of their kind.

An engine that completes no rounds has no suspects. Another engine's census would not help when all aggregators are down, so it reads the
raw store for the query's selectors, at most every 15 s for each. A read of over half a second is given up, and the old count then stands.

## What failed, and what is left

The first tail kept a pointer to its metric, and grew from 24 bytes to 32. The test of memory under churn caught it. An index fits.

One gap is too little to go by: after an outage of three minutes, the host passed for a slow scraper. The shorter of two gaps is used.

A series that ends without a staleness marker looks exactly like one in a late queue, and now counts for five minutes. We chose the false alarm
over the silent dip. The simulated fleet drops markers in its scrape gaps, so the history checker's upper bound allows for those hosts.
