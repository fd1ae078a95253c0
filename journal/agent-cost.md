# What an agent costs, bottleneck by bottleneck

## The problem

An agent with 1,500 series and 50 panels (70 summaries) must stay within 0.5% of a core and 32 MiB of private memory.
Short runs of `terrace-fleet run` reported 1.4% and 39 MiB with an hour of history, and 9% and 56 MiB with 25 hours.

All figures are from a 32-core AMD EPYC machine under a load average of 30 to 90. A process's time is the sum of its
threads' `schedstat`, and its memory is `RssAnon`. Host 0 sends late, and is always the dearest.

## Wrong guess: real agents do more work than the benchmark

The suspects were late samples and early rounds making panes be evaluated again. But once the history was built, the
same agents took 0.45 to 0.56% and 26 to 33 MiB, in line with the benchmark's 27 ms a pane. The 9% can be explained by
backfill alone, which took 14 s for a day. So there were two problems, and neither was the one expected.

Go's CPU profile has 30 samples for such an agent's minute. `perf record -e cpu-clock -F 10000 -g -p` was what showed
where the time goes, the kernel's part included.

## The steps

Real processes with 25 hours of history, three agents in each run. The windows were 10 to 120 s, so differences
under a fifth are noise.

| Commit | Change | Share of a core | Private memory |
|---|---|---|---|
| | Before | 0.45 to 0.56% | 26 to 33 MiB |
| 60f53f9 | Memos of long windows; `GOGC=50`; memory returned after bursts | 0.22 to 0.34% | 16 MiB |
| d21c244 | One evaluation for all lanes | 0.17 to 0.22% | 17 to 20 MiB |
| 0721661 | One processor; one encoding of each batch | 0.15 to 0.23% | 16 to 17 MiB |

Side by side at the end, for 170 s: 0.42 to 0.59% and 25 to 33 MiB before, 0.15 to 0.22% and 16 to 18 MiB after.
Loading the day and building its panes took 28 to 31 s of a core before, and 16 to 17 s after.

`go test ./internal/evaluate -run - -bench Agent -cpu 1 -benchtime 1x`, with 48 hours of history:

| | Before | After |
|---|---|---|
| A live pane, asked for in three lanes while the host writes | 39 ms | 14 to 17 ms with memos, 4.9 ms with rounds too |
| A stand-in's live pane | 484 ms, reading 1,505 minutes of samples | 40 ms, reading 54 minutes |
| A day of history | 13.6 s | 4.7 to 5.8 s |
| A day without samples | 159 ms | 4 to 7 ms |

### 1. Long windows: memos

A day of pod churn is 16,700 series, of which 1,500 are active, and each pane read them all. `evaluating-panes.md`
rejected state between panes, because every late sample would have to mend it. A memo is never mended. It is a pure
function of the samples before a cut, three minutes back, and is thrown away when a write or a trim touches those times.

- Series with no sample after the cut are evaluated once for the next 12 minutes of panes, and kept as one block.
- Each other series keeps an excerpt: the samples that the window's start will pass over, and an outline of the rest.
  The usual kernel runs on the excerpt and the samples after the cut, so a series' value has the same bits as without.
- A series that comes back is caught by a 4-byte hash of its key. The call then runs again without memos.
- A memo that dies young makes its task rest for twice as long each time, so a very late sender costs little extra.

The plan's memos take about 400 KiB. They are capped at 4 MiB, out of the budget that plans have not reserved.

An aggregator learns which times each contributor has changed, and that is all a memo needs, so stand-ins have them too.
The simulation did not notice when that link was cut on purpose, so `TestALateSampleReachesALongWindow` was written
to. Eight other safeguards were removed in turn, and each removal failed a test.

### 2. Three lanes read the same series: rounds

After memos the profile was flat, at 2.5 µs for each series in each of three calls a grid time. Now the first call
evaluates every summary that was cheap last time, and the others take its blocks if no sample at or before their time
has changed. It also evaluates the next grid time if that is within five seconds. For a host that sends on time, that
turns 18 scans a minute into 4. A dear summary stays out, so a lane still never waits long for another.

Not built: a cache of the last 15 minutes of decoded samples. By the profile it would save about as much as rounds did,
for about 2 MiB. On machines with 4 GiB a core, 2 MiB is worth 0.05% of a core, which is no gain.

### 3. Memory

| Cause | Remedy |
|---|---|
| Pools kept the buffers of a load of history, since each scrape used them again before two collections had passed. | Two collections and `FreeOSMemory` when a burst ends. |
| The heap profile's table took 1.6 MiB. | Off, unless `GODEBUG` sets `memprofilerate`. |
| A scan of a day left 26 cursors' buffers in a pool. | Only three are kept. |
| The first collection ran before `main`, with a thread for each core. | `cmd/terrace/early`. Starting takes 26 ms in place of 48. |

Four clusters of four agents side by side, with 20 minutes of history, before rounds:

| Processors | `GOGC` | Mean share of a core | Mean private memory |
|---|---|---|---|
| 2, before any change | 100 | 0.28% | 19.5 MiB |
| 2 | 50 | 0.33% | 15.6 MiB |
| 1 | 50 | 0.31% | 14.0 MiB |
| 1 | 100 | 0.28% | 15.1 MiB |

With one processor a day of history loaded in 44 s rather than 32, so an agent takes a second while it is busy.

### 4. History

Most series in a long window have ended far from both its edges, and have one value for all the panes of a call. They are
now evaluated and added once. Other sums are collected group by group, since a builder's layout made each series touch
360 arrays (5a46886). A quarter of what is left is the divisions in `rate`, whose order exactness fixes.

### 5. Many series

A flush merged up to a whole hour's segments while writes waited. Merges of over 4 MiB now run beside the writer.
Over 40 minutes of 250,000 series, the longest write went from 417 ms to 292 ms, in one run of each on the loaded machine
(`-bench Quarter` in `internal/samples`). That is less than hoped: a write still waits for the head itself to be written.

### 6. Bursts

When a summary grew from 100 to 250,000 groups, an agent peaked at 86 to 104 MiB, and the tests allow 112. With a soft memory limit
44 MiB past the budget, five runs of `TestASummaryThatGrowsIsMovedUp` peaked at 78 to 90 MiB. A fixed limit, as aggregators and engines
have, was not tried: an agent's live heap grows with its series, outside the budget, so its limit is raised every 10 s to stay above that.

## Checks

`terrace-fleet run --hosts 4 --services 10 --late 0.3 --history 25h --duration 5m --rate 10`, with an agent stopped for
150 s, a host held for 220 s, an aggregator killed and an agent wiped: all 3,028 answers were right. In 60 random data sets,
memos and rounds differed from the Prometheus engine once, in which of several series at +Inf `topk` chose. The test now allows ties.

## What is left

Evaluation is 35 to 60% of an agent's time, writes 10 to 35%, the collector about 15%, and the runtime's monitor thread 9%.
The live heap is 5 to 6 MiB, of which 1.7 MiB is the initialised packages of all roles.

These get no memo, and cost what they did: joins and subqueries, functions that need every sample, such as
`quantile_over_time`, and plans whose series have `__type__` or `__unit__` labels. Native histograms still have no digests,
so a memo holds all the samples of an active one, and a day of many does not fit.
