**Replaced.** This entry is about a mechanism that is gone. Its subject: runs on the earlier stores and catalog.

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

**Also missed: one agent alone, and old data.** A write syncs on the agent and again on the store, and Prometheus syncs nothing. One host's
scrape takes 2.1 times as long, though 20 hosts at once take 1.0 to 1.2 times and 100 take 0.85. Samples over an hour old are late for
Terrace, whose markers keep the head at the present, while an empty Prometheus takes them in order. Six hours of them loaded in twice the time, and
until they were in merged blocks some queries took 1.9 times as long.

## Four more designs, on a quiet machine

The busy machine had misled in both directions. With nothing else running, a count of every series took 1.15 times Prometheus's time and not 1.4.
Look-ups took 2.0 times and not 1.6, and a long list of series 1.3 to 1.6 and not 1.1.

Profiles of 3 s in which each request went to Prometheus and to an engine in turn (`run store --profiles`, 30 hosts, busy machine):

| CPU time | Prometheus | Engine | Store |
|---|---|---|---|
| Count of every series | 0.94 s | 0.36 s reading, and then 0.64 s decoding chunks | 0.55 s |
| List of series | 0.27 s | 0.23 s reading, and then 0.15 s writing JSON | 0.49 s, half of it in the index |
| Label names | 0.52 s | 0.64 s: system calls 25%, the scheduler 16%, the look-up with its client 23% | 0.31 s |

The first two wait on the store, and then do the rest in sequence. Each design was switched on in one build (af4465b), on 100 hosts, three rounds each:

| Multiple of Prometheus's time | Count of every series | List of series | Label names | One series |
|---|---|---|---|---|
| None | 1.13 to 1.16 | 1.30 to 1.57 | 1.98 to 2.07 | 1.68 to 1.82 |
| Direct transport, seeking ahead | 0.98 to 1.19 | 1.11 to 1.45 | 1.86 to 1.89 | 1.52 to 1.63 |
| Seeking ahead, full frames | 1.06 to 1.17 | 1.24 to 1.35 | 1.98 to 2.01 | 1.71 to 1.82 |
| Those two and a spare core | 0.98 to 1.27 | 1.09 to 1.13 | 1.95 to 2.02 | 1.60 to 1.67 |

- **Full frames** put 64 KiB of series under one checksum and in one allocation, where each series had its own. Kept.
- **A spare core** finds series in the index while the first encodes them. Only one read has it at a time, so heavy reads take at most one core more
  than their half. Kept.
- **Seeking ahead** had the engine pass each chunk's samples before the window while it waited for the store. The profile promised a fifth off the
  count. Nothing showed above the noise, and it kept an iterator for each series. Removed.
- **The direct transport** wrote the request and read the answer on the caller's goroutine, where `net/http` passes through two others. It saved 6 to 10%,
  about 0.04 ms, for a connection pool of our own without TLS or HTTP/2. Removed.

**Still missed: requests under a millisecond.** Prometheus answers a look-up in 0.3 ms, most of which is the HTTP exchange itself. Terrace makes two
exchanges, and the engine's and the store's CPU time add up to 1.8 times Prometheus's. The store asked directly takes 0.72 times, so the engine's whole part
would have to fit in 0.53. Neither the direct transport nor the relay removes an exchange, and the relay's 1.2 above is from the busy machine.
Starting no goroutine for the watch on a silent store changed nothing measurable.
The same half millisecond puts a 2 ms graph of one host on the line: 1.16 to 1.25 times in one run, and 1.24 to 1.29 in the next.

Only a cache in the engine would remove it, and a raw answer promises no lag. To keep that promise the store would have to reach every engine before it
acknowledged a new series, and no write may depend on an engine. That was not built. [Planned drop-downs](../decisions/drop-downs.md) are the cache that states its lag.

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
