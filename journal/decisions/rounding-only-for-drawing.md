# Rounding only for drawing

## The problem

[Wide graphs](wide-graphs.md) are rounded within their error target, which halves them on the wire. Every point kept its stated bound, and clients still got wrong results,
because they compute with the points. vmalert's replay stored rounded buckets. A p99 of 0.75 then read 0.25 to 1.93, with an error of 0.
A heat map subtracts each bucket from the next, and lost 43% of its cells.

## Options

| Option | Outcome |
|---|---|
| Never round | Not built. It gives up the gain where it matters most: the widest graphs set a dashboard's p99. |
| Round all but buckets | Not enough. A replay would still store other rounded series, whose later answers claim no error. |
| Round unless the client says not to | The default stays wrong for every client that has not heard of Terrace. |
| Round only if the request is for drawing, and never buckets | Chosen |

Grafana names the panel in a header, and has two more for requests whose answers an expression or an alert computes with. So it needs no setting.
The console and the load driver send `draw=true`. Rounded and exact parts are cached apart.

The replay of 11,000 points now gives 0.75 at each. The cost is that other programs which draw get answers over twice as large, until they send `draw=true`.

## The timestamp of an instant

The same trials found a second way in which an answer kept its promise and misled its client. An instant result from summaries carried the time of its pane, and one from raw the time asked for.
Grafana joins a table's columns on the timestamp, so a table with a column of each had 6 half-empty rows for 3.

Evaluating at the very time would send nearly every instant query to raw. Moving raw answers back to a pane's time would give them a lag, and two summaries need not be equally far.
So the result carries the time asked for, and `evaluated_at` the true one. It is stamped as the response is written, so caches and floors still go by the time evaluated.
