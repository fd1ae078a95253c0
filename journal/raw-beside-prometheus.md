# Raw queries through an engine, beside Prometheus

**Problem.** A query that no summary helps should take at most 1.25 times as long as on Prometheus. Through an engine, wide
instant queries took 1.5 times as long, a long list of series 3.1 times, and small look-ups 2.2 times. Ranges were level. So the cost
was by the series and by the request, and not by the sample.

All figures are medians on real processes, with requests sent to each server in turn, on 20 hosts. The machine was
oversubscribed, and repeated runs differ by about 0.2.

| Multiple of Prometheus's time | Before (90 min of data) | Unsorted reads, three runs (50 min) | Evaluated at the store and relayed (2479492) |
|---|---|---|---|
| Fleet p99, instant | 1.53 | 0.81 to 1.30 | 0.87 |
| Count of every series, instant | 1.57 | 1.02 to 1.43 | 0.87 |
| Rates over an hour | 1.12 | 0.90 to 1.25 | 0.85 |
| Series of a histogram | 3.10 | 1.09 to 1.32 | 0.57 |
| Label names and values, 0.3 to 0.9 ms | 2.2 | 1.5 to 1.8 | 1.20 to 1.26 |

**Unsorted reads.** Remote Read promises sorted series, and the PromQL engine does not ask for them. The store sorted them all
the same, and `/series` sorted them again. On the 90 minutes of data, leaving that out took the two instant queries from
1.53 and 1.57 to 1.03 and 1.28. The list stayed at 3.5 there, at the store's own API too: that data is partly late for Terrace and not
for Prometheus, and series from several blocks have to be sorted to be merged.

**Relaying** was measured at its best, as a bare reverse proxy with no parsing, limits or records. It is faster, and was not chosen. It moves evaluation,
and up to 50 million points a query, from engines that can be added to the one process that holds the only copy of the data.
It would also leave Cortex on a second path. The store's own query API showed what evaluation there can do. With 16 clients asking
for every sample on 4 cores:

| Median | Idle | Through an engine | At the store, 20 at once | At the store, 2 at once |
|---|---|---|---|---|
| A host's write | 13 to 17 ms | 16 to 17 ms | 140 ms | 19 ms |
| A stand-in's read of one host | 4 to 6 ms | 6 ms | 86 ms | 6 ms |

So the store's API now keeps to half of the cores, as an engine does.

**Still missed: requests under a millisecond.** They pay 0.1 to 0.6 ms for a second HTTP exchange. In the engine's profile, system calls are 25% of
the CPU time and the scheduler 19%, while the look-up itself, client included, is 15%. Even the bare relay is at the limit. Only a cache would
remove the exchange, and a raw answer promises no lag. Starting no goroutine for the watch on a silent store changed nothing measurable.

**Also missed: one agent alone, and old data.** A write syncs on the agent and again on the store, and Prometheus syncs nothing. One host's
scrape takes 2.1 times as long, though 20 hosts at once take 1.0 to 1.2 times and 100 take 0.85. Samples over an hour old are late for
Terrace, whose markers keep the head at the present, while an empty Prometheus takes them in order. Six hours of them loaded in twice the time, and
until they were in merged blocks some queries took 1.9 times as long.

## Refusing early

Limits were counted as series arrived, so a query was refused only once the limit had been read.

| At the default limits | Counted | Estimated |
|---|---|---|
| 3 million series | 8.8 s | 0.14 s |
| 2 billion samples, in 40 selectors | 61 s | 0.39 s |

The store counts the postings and reads the chunk headers of 1,024 of them, in each block. Doing so before each read would match every
regular expression twice, so it starts beside a read that has run for 100 ms. The estimate is lowered by three standard errors, and the count
still decides close cases. It is slower for very long series: with 50,000 samples in each, the second case took 7 s.

The first estimate was 55% too high after a restart. The TSDB logs late samples in both logs, and replays them into the head as well as into
blocks. Blocks that overlap now count as their fullest.

## A start after a kill

Of a 19 s start with 72 million late samples, 15 s went to their log: 3.3 s to repair it, 7.5 s to replay it and 4.3 s to write blocks. Moving them to
blocks sooner bounds that. Two stores were loaded side by side with 94 million, on 4 cores each, and opened from a copy taken as the load ended:

| Late samples move at | Load | Their log | Start |
|---|---|---|---|
| 100 million | 43.7 s | 600 MB | 19.8 s |
| 25 million | 46.6 s | 130 MB | 7.4 s |

The main log still grows with the load, until the head's next compaction.
