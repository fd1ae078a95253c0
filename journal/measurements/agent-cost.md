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

`go test ./internal/execution/evaluate -run - -bench Agent -cpu 1 -benchtime 1x`, with 48 hours of history:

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

A cache of the last 15 minutes of decoded samples would take about 2 MiB. On machines with 4 GiB a core, that is worth
0.05% of a core, so it was not built then. It was later, and lost: see "Against vmagent".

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
(`-bench Quarter` in `internal/storage/samples`). That is less than hoped: a write still waits for the head itself to be written.

### 6. Bursts

When a summary grew from 100 to 250,000 groups, an agent peaked at 86 to 104 MiB, and the tests allow 112. With a soft memory limit
44 MiB past the budget, five runs of `TestASummaryThatGrowsIsMovedUp` peaked at 78 to 90 MiB. A fixed limit, as aggregators and engines
have, was not tried: an agent's live heap grows with its series, outside the budget, so its limit is raised every 10 s to stay above that.

## Checks

`terrace-fleet run --hosts 4 --services 10 --late 0.3 --history 25h --duration 5m --rate 10`, with an agent stopped for
150 s, a host held for 220 s, an aggregator killed and an agent wiped: all 3,028 answers were right. In 60 random data sets,
memos and rounds differed from the Prometheus engine once, in which of several series at +Inf `topk` chose. The test now allows ties.

## Against vmagent

An agent must also take no more time than a vmagent that forwards the same host and aggregates each 15 s. It took 0.38% of a core
against 0.36%, and 0.60% against 0.29% on an overloaded machine.

**Measuring was the first problem.** With other work on the machine, one build varied by a third from minute to minute, and
the 10 ms steps of `/proc` are a tenth of an agent's minute. Agents with `perf` attached looked dearer than their twins, which once
hid a whole gain. What held still was builds running side by side for five minutes, read by their CPU clocks, and two
benchmarks sharing one core. On two cores, the change that is a fifth quicker below first looked a quarter slower.

### The profile

Four agents with mutual TLS and a day of history, by `perf record -e cpu-clock -g`. The collector's assists and write barriers
are also inside the other rows. The second column is a share of a total that is a quarter smaller.

| Share of the time | Before | After 88294b9 and d7c066b |
|---|---|---|
| Evaluating, four times a minute, at 10 to 25 ms each | 41% | 50% |
| Writes: decoding | 8% | 5% |
| Writes: log, raw store and sample store | 13% | 11% |
| The runtime's monitor thread | 11% | 7% |
| The collector's workers | 8% | 5% |
| Write barriers | 4% | 0.4% |

The rest is mostly HTTP/2, TLS and CBOR for 24 calls a minute. No function of Terrace's has over 4% to itself. An evaluation is
about 7,900 windows, of which the arithmetic is 5%. Reading and merging is two fifths, matching and grouping a sixth, and making memos 8%.

### What was kept

| Commit | Cause | Remedy | Effect |
|---|---|---|---|
| adbce1f | After each request, the monitor thread sleeps 20 µs fifty times before it backs off. | 2 ms of timer slack. | That thread went from 661 wake-ups and 18 ms a minute to 206 and 5 ms. |
| adbce1f | A collection began inside a request, found its buffers live, and taxed the rest of it. | Collect on a timer, once there are a few MiB of garbage. | The last two rows above. |
| 1f88d14 | Each write was indexed in two maps and copied, to find repeats that it seldom has. | A table of 4-byte marks shows that it has none, and the batch shares the request's series. | 200 KiB less garbage a write, by the sizes. |
| 10701a1, d7c066b, adbce1f | The heap held a 440 KiB frame buffer, 240 KiB of an unused PromQL engine's metrics, the flag parser, and state for 32 processors. | Frames of 32 KiB, an engine on demand, and the others let go. | About 1.4 MiB less to keep and to mark. |
| 6903fea | History worked out the same window edges for each series of a scrape. | A task keeps the last series' cadence: the part of `rate` that depends only on times. | 12 hours of history went from 2.56 s to 1.99 s, with the same bits. Live panes gain nothing, and do not use it. |
| ecf2b23 | After a backlog, long windows went without memos for up to 128 calls. | The rest ends after two calls in which no old sample came. | 2 whole reads in the next 20 calls, in place of 20. |

A thread can set only its own slack, and the monitor thread starts before any Go code. `syscall.AllThreadsSyscall` refuses in a binary
that is linked with cgo, as a plain `go build` is, and writing another thread's `timerslack_ns` takes a capability. So an agent sets its slack and
executes itself again, which costs about 3 ms. The price is that timers, and so an agent's own scrapes, may be 2 ms late.

### What lost

The benchmark figures are the time to evaluate a minute of live panes, with the caches emptied before each round.

| Commit | Design | Benchmark | Real agents |
|---|---|---|---|
| bec0892 | Lineups: each scan keeps its series decoded, matched and grouped up to a cut, and later rounds read only the head. | 30 ms against 36, for 1.6 MiB | 0.205% and 0.186% against 0.200% and 0.204%, for 3 to 4 MiB more. |
| f5cae8b | Memos for windows of an hour too. | 44 ms against 43, for 330 KiB | Joining an excerpt cost what reading the chunk did. |
| 88294b9 | A head passes its series on to the next, in one block of memory. | 470 KiB less garbage a minute, but adding took 4.6 ms against 4.1 | No gain in time. Young agents were about 1 MiB larger. |
| Not committed | Subtotals for live panes, and a short cut to them. | 29 ms against 30, and more garbage | Not run. |

**Wrong guess: decoding is the cost, so keep the samples decoded.** Lineups removed most reading and label work, and copying their
1.6 MiB out of cold memory at once became the largest entry of the profile. Packed chunks are small enough to pay for their decoding.

**Wrong guess: passed-on heads cost 5 MiB.** The run that suggested it also collected sooner, and two more runs did not bear it out.

### Result

`go run ./test/compare run agent --seed 1 --rounds 5`, without TLS. Each line is one run, beside its own vmagents, with the medians
of five minutes and the most memory in any. Two or three ran at once, on 18 shared cores.

| Build | Garbage, room | A day of history | Ten minutes | vmagent | Ratios |
|---|---|---|---|---|---|
| 90c0088, before | | 0.241%, 18 MiB | 0.193%, 16 MiB | 0.251%, 16 MiB | 0.96, 0.77 |
| With passed-on heads | 3, 5 MiB | 0.167%, 23 MiB | 0.135%, 16 MiB | 0.278%, 16 MiB | 0.60, 0.49 |
| | 2, 4 MiB | 0.175%, 21 MiB | 0.150%, 18 MiB | 0.235%, 17 MiB | 0.74, 0.64 |
| | 1.5, 3 MiB | 0.203%, 21 MiB | 0.158%, 18 MiB | 0.242%, 18 MiB | 0.84, 0.65 |
| Without | 1.5, 3 MiB | 0.193%, 18 MiB | 0.156%, 17 MiB | 0.243%, 17 MiB | 0.79, 0.64 |
| | 3, 5 MiB | 0.192%, 21 MiB | 0.130%, 15 MiB | 0.253%, 16 MiB | 0.76, 0.51 |
| **Kept** | 2, 4 MiB | 0.166%, 19 MiB | 0.131%, 15 MiB | 0.274%, 18 MiB | 0.61, 0.48 |

Runs differ by more than the settings do, so read the kept build as 0.6 to 0.75 of vmagent with a day of history, and 0.5 to 0.65 without.
With mutual TLS, before the last two remedies, it was 0.20% against 0.22%, and 0.27% before any. That was a separate rig, whose vmagents had no TLS.
One host of the four sends late, and costs a third more than the others. Five minutes may miss the making of memos, which comes every twelve.

Starting, taking five minutes of history and building a day of mostly empty panes took an agent 0.3 s of a core.
A rollout over 25 minutes of history took about 0.2 s.

## Dearer since 786a945

On 1,000 thin hosts, agents at 3e0808c used 75 core-seconds a minute where 786a945's used 43. Three clusters of 12 thin hosts then ran side by side on the embedded store, with the dashboard's plan,
for one minute on a busy machine. An agent took 31 ms at 786a945, 38 ms at 3e0808c and 41 ms at f6dbd05. Evaluation took about the same in all. Two new safeguards are half of the difference:

| Safeguard | Share of an agent's time |
|---|---|
| `checkPlace` lists and reads the network cards before a write, unless it did in the last 5 s, so that a cloned machine acknowledges nothing under the old name | 5% |
| The resender asks the raw store for notices of lost writes | 4.5% |

Both cost the same however few series a host has, so thin hosts show them most. Both stayed. The rest is spread thinly, and why the large fleet's difference was three times this one is not known.

## What is left

Evaluation is half of an agent's time, and its profile is flat. Two designs are untried. One call for all three lanes would halve the calls,
which are about 15%. Evaluating the series of a scrape together, as columns, would remove most of the work for each window, but is a second evaluator.

These get no memo, and cost what they did: joins and subqueries, functions that need every sample, such as
`quantile_over_time`, and plans whose series have `__type__` or `__unit__` labels. Native histograms still have no digests,
so a memo holds all the samples of an active one, and a day of many does not fit.
