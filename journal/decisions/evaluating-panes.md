# Evaluating panes: kernels at the leaves, Prometheus above them

## The problem

The first evaluator (commit d1d8b2a) ran one instant query in the Prometheus engine for each summary and pane.
It was right by construction. For the 70 summaries of the simulator's 50 panels, one live pane took 997 ms, which is
10% of a core against a target of 0.5%, and one hour of history took 341 s. A stand-in would have made a network
read for each selector of each pane.

## Options

`go test ./internal/execution/evaluate -run - -bench Agent -cpu 2`, on the data and the loaded machine of `sample-store.md`.

| Evaluator | Store | Live pane | One hour of history |
|---|---|---|---|
| An engine query for each pane (d1d8b2a) | TSDB | 997 ms | 341 s |
| Kernels, the final ones | TSDB | 461 ms | 1.7 s |
| Kernels, labels for every series, whole chunks decoded (7606731) | segments | 51 to 56 ms | 0.54 s |
| Kernels, groups by a few values, only edges decoded | segments | 27 ms | 0.60 s |

The rows come from separate runs, and the same build varied by half between runs: the last row's parent, 3ab55a0, took
20 ms in one and 31 ms in another. A day of history takes 14 s. Kernels are what make history cheap, and digests are
what make a live pane cheap. Neither does the other's job.

Not built: keeping each window's state between panes. It would make a live pane nearly free, but it is a second code
path for live data, which every late sample, restart and change of sources has to invalidate. Memos were added later, which
are dropped rather than mended: see `agent-cost.md`.

## The choice

An input is cut into leaves that map one series at a time, and a rest.

- The 15 common window functions have kernels, whose cost for a step does not grow with the window.
- Any other window function, and any series with NaN, an infinity or a histogram, goes to Prometheus's own function,
  called directly on the window. So kernels have no special cases, and those cases still stream.
- The rest, such as a join, runs in the Prometheus engine over the leaves' values. It never sees a day of samples.
  When it fails or warns, its times are halved until those at fault are found, and only they are undecided.

Kernels do Prometheus's arithmetic in its order, and the tests demand the same bits. That is why a counter's resets
are kept as pairs of samples, and not as one correction for each chunk: adding them in another order moves the last bit,
and `rate(x[1h]) > 0.5` can flip on that. Long sums are the one exception. They use two stacks, never subtraction, so
that a huge value leaves no trace once it is out of the window. Under a comparison they are added in order instead,
unless they are all small integers.

The other functions, NaN, subqueries and sums under a comparison came later: see `sliding-windows.md`.

## Wrong guesses

- **"Decoding will dominate."** In the first profile, making labels, matching and grouping took a third of a pane, as much as
  reading and decoding and more than the kernels. A day of pod churn holds eleven times the active series, but in the same groups.
  Now a series is matched and grouped on a few values cut from its key, and only a group's first series gets labels.
- **"Two series can only collide if a selector names several metrics."** PromQL also drops `__type__` and `__unit__`.
  Watching every leaf for collisions needs labels for every series, so a call starts without, and runs again if it meets one.
- **"A collision lasts from a series' first value to its last."** Forty random data sets found panes that were undecided
  in a gap. That was safe, but sent a query to raw for nothing.

## Where the time was then

A live pane takes 7.5 ms without the windows of 6 and 24 hours. The profile of the other 20 ms is flat: reading and
merging 26 files' entries, reading keys, and decoding edges, for up to 16,735 series. `agent-cost.md` follows it from there.

## Memory

Calls take fixed shares, in separate lanes for live panes and history, so history never makes a live pane wait.
A call that outgrows its share fails its largest want, and the caller asks for halves. Each summary remembers what
a pane took, so the next span that is too long is refused before anything is read.
