# Making the comparison fair, and its figures mean something

## Stream aggregation as the rival

**Problem.** Only recording rules had been timed. vmagent aggregates by the wall clock, so it cannot be given a past.

| Option | Verdict |
|---|---|
| Time it on the few minutes that it has seen live | Every range would read a few points, which flatters it. Not built. |
| A few broad streams, as the `agent` row has | Every query would add series up, which handicaps it. Not built. |
| A stream for each panel's exact groups, live from vmagent, after a past that vmalert works out with the matching MetricsQL | Chosen |

At 100 queries a second on ranges up to an hour, its p99 was 128 to 139 ms on 2.2 cores, against 52 to 66 ms on 0.8 for rules. A stream has no sliding
window, so a query reads every bucket and applies the window and the quantile, where a rule's query reads the result. It was not timed over a day.
Longer windows only add to its work, while a table of the rules still reads one point a series.

It is the more accurate of the two in the tail, 25% against 100% at p99, though those were taken over different ranges.

## Ten times the hosts

**Problem.** The target is 1.2 times. Timed in turns of 12 s, the p99 with 250 hosts alone ran from 5.8 to 12.7 ms.

Two things could differ between turns. The host withheld the cores for 6 to 12% of the time. And the slowest answers should be those just after a new pane, of
which 12 s holds none, one or two. Longer turns would mend only the second. So both engines now get the same queries at the same moments, on cores of their own, for a whole
minute of the grid. The larger fleet also got ten aggregators to the smaller one's one, where both had two, so that its engine does merge ten times the panes.

Five rounds of 30,000 queries on two seeds gave 0.96, 1.02, 1.04, 1.08 and 1.09 times. There was no cause to fix.

## The native histograms that did not fit

**Problem.** With the default 12 GiB engine the planner left two native histogram panels to raw, and the comparison ran with 24 GiB. On 12 GiB its p99 beside
heavy raw queries was 5 s, since those 2% of requests waited behind them.

A generation may reserve 4.5 GiB. A day on the grid of 15 s and 20 s is 8,640 panes, and a cell holds the rate of each of up to 26 buckets, as fractions of 9 bytes.
For 500 services that is 1.4 GiB for each window, and the two panels have two windows.

| Option | Verdict |
|---|---|
| Drop each number's tag byte | A tenth at most. Not built. |
| Single precision | Half, but exact answers would become approximate. Not built. |
| Keep no day for tables | Chosen |

Much of the plan, the longer of those windows included, is for tables. The dashboard asks them only about the present, and the rival keeps no past for them either. The query file had planned
every table for a day by default. With `history: 10m` on tables, all 50 panels are served from summaries on 12 GiB. The product did not change: someone who
keeps the default for such tables still needs the larger engine, and `terrace plan check` says which go to raw.

## Prometheus refuses a repeated batch

The simulated senders repeat one batch in 200. One run ended on a 400, "existing is a histogram, new value NaN". Sent the same three samples, Terrace's store
answered 204 to the repeated staleness marker of a native histogram, and Prometheus 3.16 answered 400. The peers are now sent nothing twice.
