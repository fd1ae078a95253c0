# Panes are columns over a shared dictionary

Panes now live in [sparse tiles on disk](sparse-tiles.md). This entry is about the layout before that, which the newest panes and decoded tiles keep.

## The problem

A day's graph over 500 services of 12 buckets reads 8.6 million values, and must be answered in 150 ms with the quantile
and the JSON. Panes arrive one time at a time and can be replaced at any age. Groups come and go, and memory must not
grow with all the groups ever seen.

## The layout

A pane is one array over groups. Keeping an array for each group instead would compress better, but every new or repaired
pane would then touch every group, and `histogram_quantile` wants all buckets at one time. That was not built.
With an array for each time, a write swaps a pointer and an unfiltered read hands out the stored arrays: 0.24 ms for
the day. The price is 8 bytes for each value.

Sketches, histograms and the like stay in their wire encoding. They have no pointers for the collector to follow, and the
meter is a sum of capacities: it was within 1% of the heap for each kind measured.

## How long a dictionary lives

Each variant is a change of one line to `tile.lends` at 60c5b81. The day has 6,000 groups and 1,440 panes, read on 4 cores.

| Dictionary | Steady day | Day with 2% churn an hour | Memory over 96 hours of churn |
|---|---|---|---|
| One for ever | not run | not run | 2.7 times the first day's peak, and rising |
| One for each tile | 0.22 ms | 12.5 ms, 88 MiB held | not run |
| **Shared while 7/8 of its keys are in use** | 0.24 ms | 11.2 ms, 79 MiB held | Flat |

The guess was that a dictionary for each tile would make reads slow. It does not, since a cached mapping notices when two
dictionaries agree, and copying a day takes only 11 ms when they do not. Sharing stays for other reasons: it holds keys
once instead of 25 times, which matters most on coarse grids, and a sliding range keeps its cached mapping from one hour
to the next.

## Long windows

Roll-ups of 5, 20 and 60 minutes are built when a pane is put, so the budget covers them and no read pays for them.
A 24-hour window over 500 groups, with and without them:

| Kind | Without | With |
|---|---|---|
| `pooled` | 182 ms, 36 MiB held | 19 ms, 91 MiB held |
| `increase` | 9.0 ms, 9 MiB held | 0.30 ms, 11 MiB held |

Sparse sketches hardly shrink when merged, so there the roll-ups cost more than the panes.

Over 250,000 groups, one 24-hour `increase` still took 160 ms (a0e5719). Two things were added. One window's panes are
split among four goroutines, which gives 90 ms. And the last table of each costly read is kept with the versions of the
tiles it came from, so that only the first viewer after each new pane pays.
