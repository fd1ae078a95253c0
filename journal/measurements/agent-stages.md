# An agent's two stages and their floors

## The problem

A new plan's day is built no faster than agents decode samples and evaluate steps. The aim was each stage within four times its floor.

## The floors

`BenchmarkFloors` in `internal/execution/evaluate` does the bare arithmetic on an hour of one series in the nearest cache: unpacking a time and a value,
and a subtraction, a product and a compensated addition. `BenchmarkStages` does the real thing for a day of one simulated host, an hour a call,
from the files in the page cache. Decoding reads all floats of the host's largest metric. The sum of rates is of that metric, and goes from the files to finished panes.

Figures are processor time, as the median and the range of three runs that alternated between the builds, on 32 cores with a load of 40 to 200.
On this machine a busy neighbour makes the same loop take up to twice as long, so compare only within a table.

| | Floor | 786a945 | 2c9572f | Times the floor |
|---|---|---|---|---|
| Decoding a sample, 1,500 series | 2.6 ns | 12.3 (11.5 to 13.1) | 7.2 (6.1 to 7.8) | 2.8 |
| The same, 80 series | | 12.2 (10.5 to 12.6) | 8.7 (7.4 to 8.9) | 3.3 |
| A series-step of the sum of rates, 1,500 series | 2.3 ns, and 1.9 for its samples | 26 (23 to 26) | 25 (24 to 28) | 6 |
| The same, 80 series | | 74 (65 to 81) | 68 (65 to 69) | 16 |
| A day of the 50 panels, 1,500 series | | 6.6 s (6.6 to 6.7) | 5.4 s (5.4 to 5.7) | |
| The same, 80 series | | 1.5 s (1.4 to 1.6) | 1.1 s (1.1 to 1.2) | |

Decoding meets the aim. Evaluation does not, and has not measurably moved: without its decoding, a step on the full host is about 20 ns, or 9 times its floor.
The thin host's gain on the whole plan comes from the builder's rows (84b8f79), not from anything below.

## What each change gained

Builds ran side by side, 15 rounds each for the stages and 5 for the plan. Figures are medians for the full host.

| Change | Decoding, ns | Sum of rates, ns |
|---|---|---|
| Before (6a4e641) | 10.2 | 21.6 |
| Several values from each 8-byte load (f0d0969) | 6.3 | 20.2 |
| A scrape's times decoded once (60e0c1e) | 5.8 | 19.3 |
| Series that start or end share a part of the scrape's divisions (99c462f), taken back | 5.3, which is noise | 21.0 |

| Change | A day of the plan |
|---|---|
| 786a945 | 4.8 s |
| All the above, and the builder's rows (37ab035) | 5.2 s |
| Divisions shared only between equal times, and a tight loop between resets | 4.6 s |
| And series that ended inside a long window added once, not at each step (2c9572f has both) | 3.95 s |

## Wrong guesses

- **"Churn evicts the shared divisions."** It does, but a pod's own series are neighbours and share them again. Matching a part of the scrape's times made it worse:
  in a window of a day, every step of a short-lived series is at an edge, so each series divided anew where a pod used to do it once.
- **"Decoding times once will halve decoding."** It gained 8%, which is near the noise. Copying a time costs about as much as the tight unpacking does.
  It stays because it won in both comparisons, on both hosts.
- **"Ended series are a small matter."** The shortcut for them went with the subtotals when sums became rows, and a full host's day became slower than at 786a945. Only the whole plan's benchmark showed it.

## Where the rest is

In the sum of rates on the full host, the rate took 41% of the time, adding it up 10%, and unpacking 7%. No other function had over 4%.
Each step reads a 48-byte record and tests whether the counter could have been zero, as agreeing with Prometheus to the last bit requires.
Fusing the rate with the sum was not built: it would save one pass over a column, which is a part of that 10%, and would put the builder's rows inside the kernel.
The thin host's metric has 28 series, so its time is what a call and a pane cost whatever they hold. A quarter of its plan's time is allocation.
