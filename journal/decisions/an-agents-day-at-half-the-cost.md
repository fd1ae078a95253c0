# An agent's day at half the cost

## The problem

In the whole fleet's test 40,000 agents share 307 cores, so each 0.1 core-s of an agent is 13 s of a rollout. Once the waits were gone, the row `fleet` kept its agents 100% busy.
[The last profile](../measurements/merging-and-evaluating-history.md) had been called flat, and had suggested only fewer panes.

## The benchmark, and how it was checked

    go test ./internal/execution/evaluate -run - -bench Rollout -cpu 1

The old benchmark guessed its calls: one metric each, of a plan that nobody had measured. We recorded the calls of real agents first.
The new one measures its host, plans for it, and takes its swaths from `pull.StrandsOf`. It times the passes apart, for a thinned and a full host, and under an agent's pacing of the collector.

| A full host, before any change | Calls | Core-seconds | Allocated |
|---|---|---|---|
| Real agents of `compare run far`: first pass, second | 13, and 43 to 45 | 0.83, 3.0 | 129 and 610 MB |
| The benchmark | 13, 43 | 0.75, 2.2 | 144 and 625 MB |

It was still wrong once more. It stored native histograms with their empty buckets, which an agent drops, so 5% of its profile was copies that no agent makes. All figures here are from after that fix.
It has no TLS or framing, which are about 1% of a real agent's profile. The budget of processor time paces only queries, and never history.

## What each change gains

Core-seconds, as the median of 8 runs for the thinned host and of 4 for the full one. The builds took turns, on a machine with a load of 500 to 800.
Single runs were up to two thirds above their median, so a step under 5% is noise. Each row is to be compared with the one above.

| Commit | Thinned: first | second | Full: first | second | Thinned first, MB allocated |
|---|---|---|---|---|---|
| Before, 0acf4d67 | 0.300 | 1.03 | 0.753 | 2.23 | 123 |
| Stretches shared within a call, 2efdfe7f | 0.208 | 0.76 | 0.649 | 1.91 | 113 |
| Plateaus added once, 7029f05f | 0.192 | 0.70 | 0.592 | 1.81 | 111 |
| A long scan's buffers used again, 6a427a2d | 0.175 | 0.67 | 0.533 | 1.72 | 100 |
| Changes to merging, up to a73e9580 | 0.173 | 0.65 | 0.553 | 1.71 | 98 |
| An only histogram kept as its cell, 9bb1c577 | 0.170 | 0.64 | 0.560 | 1.69 | 96 |
| Histograms subtracted in one pass, c0451d50 | 0.171 | 0.63 | 0.533 | 1.62 | 96 |
| Replies coded in place, bd242cff | 0.149 | 0.55 | 0.496 | 1.61 | 74 |
| Other changes, up to d8d07d72 | 0.147 | 0.56 | 0.529 | 1.79 | 74 |
| Falls found once for a series, 0d8007c1 | 0.147 | 0.54 | 0.503 | 1.70 | 74 |
| Adding by vectors, 572aef40 | 0.146 | 0.54 | 0.464 | 1.41 | 73 |
| Unpacking by vectors, a4ced678 | 0.145 | 0.56 | 0.402 | 1.27 | 74 |
| Rows used again, ae3a1667 | 0.135 | 0.49 | 0.373 | 1.12 | 65 |
| Rates by vectors, ae2c9a09 | **0.133** | **0.49** | **0.356** | **0.99** | 62 |
| Its worst run | 0.207 | 0.65 | 0.363 | 1.00 | |

Real agents agree. These are of `compare run far` with seed 7, on 4 cores, two runs each. The agents were built with a record of their calls, and were being profiled.

| A real agent of a full host | First pass | Second | The whole rollout, with live panes and writes | Peak resident memory |
|---|---|---|---|---|
| 7cd8f19c | 0.83, 0.84 | 3.0, 3.0 | 4.2, 4.2 | 78 to 97 MiB |
| ae2c9a09 | 0.43, 0.54 | 1.5, 1.5 | 2.1, 2.2 | 78 to 95 MiB |

So the target of 3 core-seconds is met there. Live panes are no slower, within the noise.

## Why

- **Stretches.** Keys sort by `le` before `pod`, so a scan meets a day's 40 pods in turns, once for each bucket. A cache of the last 8 then drops each just before its turn.
  On a thinned host nearly every series divided anew, which was a quarter of the pass. The cache now serves all of a call's metrics, has 2 MiB, and evicts at random.
- **Plateaus.** A series that has ended has one rate until its start nears the window's edge. Only series that were so for a whole swath had been added once, and the first pass has a day in one swath.
- **Allocation.** An agent collects every 6 or 7 MB. It mostly has one processor, so marking lasts long, and every write of a pointer pays meanwhile. Each megabyte less saved about 1 ms.
- **Vectors.** Three loops have a form for AVX-512, and a twin in Go that gives the same bits. They gain a quarter to a third on a full host, and nothing on a thinned one. Other processors get only the other gains.

## The values

We compared the coded blocks of both passes and both hosts, before and after. Of 2,486, all but 20 have the same checksum. Those 20 are sums over 6 hours or a day, and changed with the plateaus.
The old shortcut added its series as one rounded term. That lost their compensation, and marked a sum of several as having one term. The new one keeps both.
`TestSwathsOfPodsThatComeAndGoEqualThePrometheusEngine` demands Prometheus's own bits of such sums.

## Wrong guesses, and what was set aside

- **"The cache of stretches is large enough now."** It had been enlarged for long swaths, but its eight places were the fault. A full host hid that, since 14 routes in a row share each miss.
- **"Most sums of native histograms have one term, so skipping their totals will halve their cost."** They are a quarter of a thinned first pass, and the two changes for them gained 1 to 5%.
  Pods of one service overlap in a long window, and such a group now takes a cell and then a total.
- **"It decodes each chunk three times, so that must be the cost."** It still does, once for each class of window. Unpacking is now 2% of a full host's first pass, and reading the files 8%.

| Not built | Why |
|---|---|
| Adding a pod's counters first, and taking one rate of their sum | Its terms would no longer have Prometheus's bits, and the limit at zero is not linear. It does nothing for a thinned host. |
| More garbage between collections | A full agent already peaks near its 100 MB, and a test's agents share their machines' memory. |
| Making a builder's block straight as code | It would spare about a sixth of what is still allocated. |
| Rows for minima, rankings and sketches, as sums have | They make most of the 290,000 allocations of a thinned first pass. We guess at a tenth of its time. |

## The roofline

The floor decodes each sample once at 1.8 ns, and takes 1.5 ns for each step of a series and window (`BenchmarkFloors`). We allow 1 ns for each byte of the reply. The steps are estimated from the plan, and not counted.

| Core-seconds | Samples | Steps | Reply | Floor | Now |
|---|---|---|---|---|---|
| Thinned, first pass | 0.4 million | 1 million | 8 MB | 0.011 | 0.133 |
| Thinned, second | 0.4 million | 7 million | 39 MB | 0.05 | 0.49 |
| Full, first pass | 11 million | 16 million | 10 MB | 0.055 | 0.356 |
| Full, second | 11 million | 100 million | 53 MB | 0.22 | 0.99 |

**So an agent is still 4 to 12 times above its floor.** What stands in the way is the cost of each pane, whatever it holds: a summary of one series takes 1 ms for its 1,500.
Allocation and the collector were a third of the thinned pass when it was last profiled, at bd242cff. The last two options above are the next steps.

## What it costs

- A call holds up to 2 MiB of stretches, and the rows of its finished builders until it ends. Both are charged. The old cache of 512 KiB for each task was not.
- Pools keep that memory, and about 1 MB of a long scan's buffers, until two collections after their last use. That is not charged.
- A plateau of a negative value is added at each step, where it used to be added once for a whole swath.
- There are 200 lines of assembly. `-tags purego` builds without them.
- A large reply names its fields in another order, and gives its panes' length in 32 bits. Any reader of CBOR takes both, so no format has changed.
