# Keeping results as finished JSON, and forwarding whole queries

## The problem

On the 50-panel dashboard over a day, about 1.7% of requests are graphs of 500 services and over 1,000 steps, up to 24 MB each.
So the p99 of the whole mix is the time of one such answer. At d78376a that was 63 ms at 500 queries a second, against a target
of 30. The quantile kernel and float printing had already been tuned, and took 48 ms between them. Yet from one refresh to
the next only a few of the 1,440 steps change.

## Options

| Design | Result |
|---|---|
| Evaluate and print each time (d78376a) | p99 63.5 ms, 1.55 cores |
| Cache the evaluated table | Not built. Printing alone is 26 ms for 500 series, before the socket. |
| Cache whole responses | Not built. Each new pane or repair, about every 10 s, would cost the full price again for each range. |
| **Cache text in parts of 60 steps** (e839ab6) | p99 18.2 ms, 0.57 cores. Uncached, 73 ms against 71. |

A part is valid while the revisions of its panes hold. Tiles had versions already, but a tile is an hour, and each new pane
would have voided every part of the newest hour. So each pane now carries the version that set it. The revision is read before
the panes, so a part that races with a repair is filed where nobody looks. Nothing about freshness is cached.

Results with histograms or undecided steps take the old path, and the query stays on it for 10 s so as not to be evaluated twice.
At first those with annotations did too, so one mended histogram 20 hours back had every refresh evaluate the whole day. Now a part keeps its own notices.
A notice does not say which steps it is about, so parts that were evaluated together and raised one are evaluated again singly.
[Wide graphs](wide-graphs.md) has what changed once the network counted.

## Where the time went next

A profile of the cached graph is 53% `write` and 28% copying parts into the send buffer. The collector does not show among
the engine's costs, so its settings were left alone. Compression does not help nearby: gzip takes 165 ms for those 24 MB.

The driver needed care too. Its buffers came from a `sync.Pool`, so a large answer often grew a small one while being timed.
Large answers now share buffers that have already grown. The first uncached graph had read 150 ms; with the driver's pages mapped beforehand the worst was 98 ms.

## Forwarding

An engine without a summary used to fetch the tables beneath the query: 69 MB of bucket rates for that graph, uncached.
It now asks a holder for the rendered answer. The holder never reads raw for it, so a hedge cannot double a heavy raw query;
if the query needs raw, the holder declines and the asker falls back to tables. The hedge waits 30 ms and then doubles,
so that busy holders are not asked ever more. With the first holder paused, a query took 34 ms. Large forwarded answers were not timed.

## A wrong guess

The first full run had a p99 of 5 s beside heavy raw queries, which looked like a lack of isolation. The cause was memory:
a day of native histograms for 500 services takes 1.4 GiB a summary, the planner had left two panels to raw, and those waited in the raw queue.
With room for them the p99 was 19.8 ms. Storing histogram panes more tightly is the open lever.
