# Bounding a long increase from panes that look back 22 minutes

## The problem

`sum(increase(x[$__range]))` has a window that nobody declared. Adding up per-pane increases is not Prometheus's answer,
because Prometheus extrapolates each series to the window's edges by a factor that depends on both edges. A known remedy
is an interval whose slack comes from the largest rise in each series' unbroken run of samples. That is state of
unlimited age. Here a pane must be a function of the samples in `[T − Reach, T]`, or an agent, a stand-in and a repair
would each compute a different one. So the bound had to be rebuilt with a short memory.

## The bound

The terms are listed in [the block format](../../docs/formats/block.md#rises). Take a window (a, b] of length w, and a
series with n ≥ 2 samples in it, which span the time S and rise by D in all. Prometheus returns D·(S + s + e)/S. The
extensions s and e are at least 0, at most the gaps to the edges, and each under 1.1·S/(n − 1).

**Below.** The answer is at least D. The inside pairs of the window's panes, and the entering pairs of all but the first,
lie in the window. Their sum L is a lower bound.

**Above.** Every other pair in the window is either loose, or ends in a newcomer. A rise is never more than the later
value, so a newcomer's value bounds it. A newcomer can only end a pair in the window if its series fell silent there for
the length of the memory, which leaves a mark; with no such mark, newcomers cost nothing. Now fix a silence H, and
call it a break when H passes with no sample, or a sample comes with none in the H before it.

1. A series with no break in the window has gaps to both edges of at most H. So S ≥ w − 2H, and its answer is at most
   D·w/(w − 2H).
2. For any series, extrapolation adds less than 2.2·D/(n − 1), which is at most 2.2 times its largest rise. If that
   rise is of a long pair or a newcomer, it is covered, since those are charged 3.2 times over.
3. What remains is P, the sum of the largest short rise of each series that has a break. There are two bounds on P.
   - **By count.** There are no more such series than breaks, so P ≤ breaks × the group's largest rise.
   - **By variation.** Let M(T) be a series' peak: its largest short rise in the memory before T. A rise in pane Q is at
     most M(Q). If a silence of the series ended in the window in pane E ≤ Q, then M(Q) is at most M(E − 1) plus the
     growth of M from there to Q. If none did, the series' next break is the start of a silence, in a pane E ≥ Q, and M(Q)
     is at most M(E) plus the declines of M between the two. So P ≤ the peaks at breaks + the variation of M over all
     series. A decline to no peak at all is not counted. It cannot lie between Q and E, because the memory is at least a
     pane and 66 s long.

With U the sum of L, the loose term and the charged newcomers, the upper bound is U·w/(w − 2H) + 2.2·P. A read takes the
least over both bounds on P and three values of H. The value returned is the harmonic mean of the two ends, which has
the least worst relative error.

A window that starts inside a pane counts that pane's pairs, and those entering the next, in the upper bound only.
A group is present if L covers a pair. It is absent if there is no loose pair and no newcomer that could end one.
Otherwise the time is undecided.

## Options

Half-widths at 1, 6 and 24 hours, from `TestIncreaseIsTight`. Each variant is a change of one line to `increase.go` or
`increase_scan.go` at 174d2bb. "Churn" is 6-hour lives.

| Variant | Steady | Uneven, bursts | Uneven, churn | Uneven, bursts, churn |
|---|---|---|---|---|
| By count only | 0.46, 0.08, 0.02% | 0.93, 0.15, 0.04% | 3.38, 4.21, 5.64% | 3.62, 25.6, 31.4% |
| By variation only | 0.58, 0.20, 0.12% | 1.14, 2.76, 2.59% | 1.40, 0.79, 0.62% | 1.50, 3.12, 2.96% |
| Both, H = 66 s only | 1.87, 0.31, 0.08% | 1.87, 0.31, 0.08% | 2.43, 0.94, 0.66% | 2.53, 3.26, 3.00% |
| Both, memory 5 min | 0.46, 0.08, 0.02% | 0.93, 0.15, 0.04% | 1.70, 1.14, 0.93% | 1.80, 3.31, 3.15% |
| **Both, memory 20 min** | 0.46, 0.08, 0.02% | 0.93, 0.15, 0.04% | 1.40, 0.79, 0.62% | 1.50, 3.12, 2.96% |
| Both, memory 60 min | 0.46, 0.08, 0.02% | 0.93, 0.15, 0.04% | 1.31, 0.73, 0.55% | 1.53, 3.13, 3.00% |

The first idea was the count alone, since it needs no memory. It charges every small series as if it were the largest,
and fails on uneven groups. Variation alone charges every series for a burst, though none had a break. Each is tight
where the other is not, and the second costs about three bytes a cell. A single H must suit the slowest scrape, and then
no 1-hour window meets 1%. Twenty minutes is the shortest memory tried that keeps uneven churn under 1% at 6 hours;
an hour gains little and triples the samples that each pane reads.

## What is still loose

- Bursts and churn together give 3%, and lives of half an hour give 5%. Those queries go to raw. The proof charges a
  series its largest rise where Prometheus adds about its mean, and a sum across series has lost the means.
- A counter that returns after more than the reach is charged its whole value, three times over.

## Evidence

`TestIncreaseBoundsPrometheus` takes counters with births, deaths, resets, gaps, jitter, bursts and bad values through
all three tiers, on five grids, and checks over 12,000 windows, aligned and not, against the Prometheus engine.
Groups have at most five series, so that slack in one cannot hide an error in another. It fails within 0.1 s if the 2.2
becomes 0.8, if 2H becomes H, if variation is dropped, or if newcomers go uncharged.

## Series that differ only in a type or unit

`increase` drops `__type__` and `__unit__` with the name, and Prometheus fails if two series are then the same. The summary added them up.
The usual cause is an exporter that begins to state a unit, so the two series follow each other, perhaps hours apart, and no pane sees both.

| Option | Verdict |
|---|---|
| Watch for equal labels within a pane, as other kinds do | Misses a gap longer than a pane's reach of 21 minutes. |
| Leave a window undecided where a series with a type starts | With pod churn, a sender that sets these labels would never be served. |
| Keep the labels in the group's key, and compare at the read | No change of format, but every read would regroup. |
| A cell records the type and unit of its samples, and a window with two kinds in one group goes to raw | Chosen. It is four bytes, and only for series with these labels. |

The price is that a group also goes to raw if its series differ in these labels and in others too, as while only part of a fleet sends them.
Panes that were saved before block version 4 count as having neither label. Only the last option was built.
