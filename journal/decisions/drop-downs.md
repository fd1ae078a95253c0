# Drop-downs from summaries

## Problem

A dashboard cannot draw a panel until its variables have loaded, and each is a `label/NAME/values` request with a
selector. All of them went to the raw store, so a dashboard whose panels needed no raw store still stopped with it.

## Options

**Read the groups of a panel's summary.** It is free, and wrong. `sum by (service) (rate(c[1m]))` has no group for a
service with one sample, and `sum by (service) (c)` none for a series that ended between two panes. A panel also
narrows its selector. Not built.

**Cache the raw store's answers.** The first request of each dashboard, range and filter still pays, and a cache has
no `as_of`: late data would need its own invalidation. Not built.

**Plan the variable.** `count by (label) (last_over_time(selector[w]))` on a grid of step `w` has panes that tile time,
so their union misses no sample. It is an ordinary summary, so repair, stand-ins, budgets and generations come with it.
`present_over_time` would drop the metric name, and fail on a selector that matches two metrics. Chosen.

One width cannot do. A look-up must reach to within `max_lag` of now, which takes panes of 30 s, and a day of those is
2,880 columns: about 900 MB for 40,000 hosts. So there are two: 10 minutes for the day and 30 s for the last quarter of an
hour, about 180 columns together. A look-up takes wide panes while they last, and then narrow ones.

## What "the same as raw" means

We set out to return exactly the raw store's list. That list is not a function of the samples: a TSDB lists the values of
every block that overlaps the range, so it changes when the head is compacted. The promise is instead what Prometheus
documents: every value in the range, and perhaps some near it.

## Numbers

`go test ./test/ecosystem -run - -bench DropDown`, on a busy machine:

| Series | 285 services: summary | Raw | 40,000 pods: summary | Raw |
|---|---|---|---|---|
| 400,000 | 0.8 ms | 6.3 ms | 15 ms | 235 ms |
| 2 million | 0.6 ms | 6.2 ms | 14 ms | 254 ms |

We guessed that raw would grow with the series. Between these sizes it does not, most likely because the TSDB stops at the
first series that has each value. The gain on the embedded store is 8 to 18 times, and that a drop-down no longer needs the store.
Cortex was not measured.
