# The fine rules of answers

[The query API](../../docs/reference/api.md) and [PromQL from summaries](../../docs/reference/promql.md) have what a user needs. These are the
cases and thresholds behind them, and their reasons, as of release 0.4.0. The code has the last word.

## Native histograms

Every path interpolates within a zero bucket by the sample as it was written: from 0 if it had positive buckets and no negative ones, even empty ones.
Empty buckets count for nothing else. A Prometheus server pads a sample with the buckets
of its neighbours in a chunk, so its `changes` and that interpolation can move when another sample arrives. Terrace's do not.

With unlike zero thresholds that reach into other series' buckets, Prometheus's own sum depends on the order of the series, which each store chooses. Such a sum comes from raw.

When custom bounds differ, only the shared ones are kept, and the answer has Prometheus's notice about that from summaries too.

A stored histogram that is past the [limits](../../docs/reference/limits.md), such as one written straight to the raw store, fails a query that reads it.
The error names the series and the time. Other series, times and queries are served as usual.

## Sums on a tie

The last digits of a sum depend on the order of its terms. If one host has 0.2 and 0.7 and another has 0.1, `sum(x)` is 1 from raw
and 0.9999999999999999 from summaries, which add tier by tier. Both are exact in the sense above. An operator with a jump would
turn that digit into another answer, so from raw and from summaries alike, such an operator takes sums within about 1e-11 of their size to be equal.

| Operator | On a tie |
|---|---|
| `>`, `>=`, `<`, `<=` | The two sides are equal. A filter hands on its values unchanged. |
| `floor`, `ceil`, the left side of `%` | The value is the whole number. |
| `histogram_quantile`, `histogram_quantiles` | The rank lies at the bucket's edge. If 99 of 100 requests take under 0.1 s, the classic p99 is 0.1, however slow the other is. |
| `topk`, `bottomk` | Labels decide, in rising order. They also decide between values that are simply equal. |
| `==`, `!=`, `round`, `count_values`, `changes` and `resets` of a subquery | Operands are first rounded to 12 significant digits, which `count_values` shows in its label. |
| `a - b`, `stddev`, and `delta`, `deriv` or a deviation of a subquery, anywhere below a comparison, a rounding, `sgn`, `sqrt`, a logarithm, `count_values`, `changes`, `resets` or a divisor | Sums that agree to 1.4e-14 of their size leave exactly 0. That is 26 µs between timestamps. Any other difference keeps all its digits. In `a - b - c` the second difference allows 1e-11. |

A sum here is anything computed from `sum`, `avg`, `stddev` or `stdvar`, or from another aggregation of `rate`, `increase`, `sum_over_time`, `avg_over_time`,
`stddev_over_time`, `stdvar_over_time`, `deriv`, `predict_linear` or `double_exponential_smoothing`.
All else is compared to the last bit, as in Prometheus, and two different whole numbers never tie. On a tie Prometheus itself goes by
the last digit, so its answer may be the other one.

In four cases the rule cannot decide, and the step comes from raw. None arises if all terms are whole numbers.

- Terms of both signs cancel inside one sum, and their order could change the result of a comparison, a rounding or a division: `sum(x) > 0` over 0.1, 0.2 and -0.3.
  A small threshold avoids that. If such a sum is under an operator that carries no [bounds](#bounds), and the query has a jump, the whole query is raw.
- What is left of `a - b` is not zero, and the last digits of `a` and `b` could change such a result: a difference of 0.1 between sums of a million, against a threshold of 0.1.
- The rounded sides of `==` or `!=` differ only in about their twelfth digit.
- `rate` of a subquery reads a sum that stays the same but for its last digits. Prometheus takes a fall there for a reset. Write `sum(rate(x[5m]))`.

The last digit can still show in these:

- the order that `sort` gives, and a `topk`, `bottomk` or `histogram_quantile` whose first argument is computed from series;
- a small difference of large sums that is not zero and ties with a threshold, in a query that reads over 100,000 points of summaries, or has `%`, `^`, or an operator that carries no bounds, such as `delta` or `changes`;
- a difference of under about 1e-4 of its sums that ties with another series, or with a whole number under `floor` or `ceil`;
- sums of one source each, such as `sum by (host) (x)`, that cancel each other under an aggregation or in a subquery.

A sketch's error is another matter: it is carried through these operators as a bound, and where that leaves the result open the answer comes from raw.

## Gaps

A [gap](../../docs/concepts/store.md#gaps) says that the raw store may have lost the samples of some times. An answer or look-up that reads such a time warns of it, whether it comes from summaries, agents or the store:

    PromQL warning: the raw store may lack samples up to 2027-01-05T10:50:00Z (gap 9d7f67b7989a of log 0: restore)

- In a gap's first 2 minutes, while agents mend it, an engine gives a 503 instead, unless the request is [for drawing](#requests-for-drawing). Look-ups take `draw=true` too.
- An answer from summaries learns of a gap from the next round, up to 15 s later. Until then its panes and its `as_of` are from before the loss.
- The warning ends with the first round after an admin clears the gap. A pane that still awaits its repair keeps it.
- An answer from the store warns only for the logs that it reads, and any other for all logs.

## Sources behind

A source counts if a series that the query may read is overdue. So one late queue of a sender is enough, and a late
host of another service, or one without the metric, does not count.

- A series is overdue from one interval after its newest sample until five minutes after it. The interval is the shorter of
  its last two gaps, or a minute if it has one sample.
- A sender with a backlog counts however far behind it is, until five minutes after it last wrote. It is known by old samples that have kept coming for 10 seconds, through any agent or none.
  So does one queue of a sender, until all its series have caught up. If a round has no time to check that in the raw store, it counts until a later one has.
- A staleness marker ends a series at once. One that stops without a marker cannot be told from a late one, and counts for those five minutes.
- Matchers are held against each label by itself, over all the source's series. A label with over 8 values on a source may have any.
- Samples that fell due after the engine's last round are taken to be on their way. That is the last 5 to 20 seconds.
- An engine that has completed no round for 25 seconds finds the late sources in the raw store, every 15 seconds for each set of selectors.
  If that read takes over half a second, the last count stands.
- A raw answer asks the store whether the sources have caught up since that round. With over 500 of them, or no reply in
  half a second, it keeps the round's count. The raw store's own query API always says 0.
- An engine with [too little room](rules-of-writes-and-limits.md#sources-behind-and-silent) to describe each source counts it for more queries, never for fewer.

## Silent sources

A source is silent for a metric from five minutes after its last sample of it, unless staleness markers ended those series. So a ruler that goes on writing
for a lost host does not hide it. It counts once for a query that reads any such metric, whatever the query's other matchers, at any `evaluated_at` from then on.
A source that the same answer counts as behind does not count as silent too, so the two add up. The exceptions are an engine with too little room, and a source that fell behind while rounds were failing.

It stops counting once it writes that metric again or ends its series, once its agent is removed with `terrace node remove`, or a day after its last sample.

If over a tenth of a region's sources, and at least 10, fell silent within five minutes of each other, answers that count any of them have
a warning, and `Cache-Control: no-store`:

    Terrace: 12 of 15 sources in region "west" fell silent together at about 2027-01-05T10:40:00Z, and this answer has nothing of them since. ...

- The warning ends when those that are still silent no longer make up that share and number.
- A source's region is that of the agent that first wrote it.
- The count is that of the engine's last round. It outlives restarts, since an aggregator reads from the raw store where each source's scrapes stopped.
  If that read takes over half a second, a later round has the count. If a ruler still writes the source, that takes a minute more.
- An aggregator that did not see a metric stop does not count it if the source's scrapes went on. Nor does it while a ruler writes the source and all its agents answer.

## Timing

| Parameter | Default | Effect |
|---|---|---|
| `max_lag` | `60s` | How far behind an answer may be. `0` is Prometheus's own timing, so the answer is raw. |
| `source` | any | `summary` forbids raw, and `raw` forbids summaries. `store` reads the raw store alone. |
| `draw` | By the headers | `true` says that the request is [for drawing](#requests-for-drawing). |

A pane is usable if it is complete and reflects every write acknowledged up to `max_lag` before the request arrived.

- **An instant query** is evaluated at the newest pane boundary, at or before the time asked for, at which all its panes
  are usable. `time()` moves with it. If that is more than `max_lag` back, the answer is raw, at the time asked for.
- **An instant query of a recorded metric has no lag**, so a rule sees what its ruler has just written. It is evaluated from raw, at the time asked for.
  A metric counts as recorded if a rule file in the plan records it, if its name has a colon, or if it is `ALERTS` or `ALERTS_FOR_STATE`.
  `source=summary` turns this off, and graphs are not affected.
- **An instant query with a `step` is a ruler's, and has no lag.** vmalert sends one. It is evaluated at the very time asked for, and `as_of` is at or after its arrival.
  For that it [waits for a round](../../docs/tasks/alert.md#keep-another-ruler), up to 12 s. It is answered from raw if the time is off the grid, or if rounds have stalled. With `source=summary` it then gets a 503.
- **A range query** keeps exactly the steps asked for. Trailing steps without usable panes are left out if the oldest of them and
  the range's end are both within `max_lag` of the request's arrival. Any other step without usable panes comes from raw.
  So a range that ends further in the future has all its steps, as in Prometheus, and needs the raw store for the last ones.
  Raw serves at most four runs of steps, so scattered gaps are joined.
- **Refreshes through one engine do not go back in time** within a generation, whichever source serves them, unless an engine that holds the summary fails. For `max_lag` the engine remembers each `evaluated_at`
  by query, step, `source` and `max_lag`, and evaluates no request for that time or later before it. If the panes are not yet that far, the answer or its last steps come from raw.
- **A request waits up to 12 s** if all that it lacks is a pane that is about to come, which is usually 5 s after the pane's time. That happens as refreshes return from raw
  to summaries, to a ruler with no delay, and to a graph with `@ end()` that ends at the newest step.
- **An instant query waits up to 24 s** if its refreshes have been raw and the panes are steadily late. That returns them to summaries whose panes are up to 35 s late. It is tried for 90 s in every 5 minutes, and not for panes that it cannot reach.
- **A request waits up to 4 s** if it joins panes of different times, or parts, of which some were just repaired. It asks for the round that confirms them.

These come from raw: a whole query, if the plan has no summary for one of its operands; steps off the summary's grid or older than its
history; windows that reach samples which the store has deleted; panes that are missing, stale, or met data that they cannot vouch for; another `lookback_delta`; and points
whose bound misses the target or leaves it open whether a series is present.

## Requests for drawing

A request is for drawing if it has `draw=true`, as the console's do. So is one with Grafana's header `X-Panel-Id`, unless it also has `X-Grafana-From-Expr`,
`FromAlert` or `draw=false`. Only such a request may get [rounded values](#large-answers), an old graph, or an answer that reaches a new [gap](#gaps).

An old graph takes the place of a 503 when nothing fresh can be had, as while the raw store is down.

- The request must be a range query with no `max_lag`, and must allow summaries.
- It gets its steps up to the last that summaries have. They must have the first, and all between.
- `as_of` is the true one. A warning says how old that is and why, and the response has `Cache-Control: no-store`.
- An engine that is this far behind is [not ready](../../docs/concepts/cluster.md#engines) while another is fresh.
- An engine that restarts meanwhile draws from the other holder's copy. Once both have restarted, the graph is refused until a round succeeds.

`terrace_query_outdated_total` counts old graphs.

## Bounds

Quantile sketches and long-window increases are intervals. They carry through these:

| Operators | A step comes from raw if |
|---|---|
| `+ - * / ^`, negation, `abs` | a divisor may be zero, or a base may not be positive |
| comparisons | the two sides' intervals leave the outcome open |
| `topk`, `bottomk` | the members are open, and something other than a sort or arithmetic with a constant uses them |
| `and`, `or`, `unless`; `sum`, `avg`, `min`, `max`, `quantile`, `count`, `group` | |
| `sqrt`, `exp`, `ln`, `log2`, `log10`, `ceil`, `floor`, `round`, `sgn`, `clamp*`, `atan`, `sinh`, `tanh`, `asinh`, `deg`, `rad` | the interval crosses the edge of the domain |
| `sort*`, `label_replace`, `label_join`, `scalar`, `vector`, `absent`, `timestamp` | |

Any other operator above an interval sends the whole query to raw. Planning it with an error target of 0 avoids intervals.

## Large answers

An answer from summaries with over 100,000 points is rounded if it is [for drawing](#requests-for-drawing), which makes it less than half as large on the wire.

- A value moves by at most 0.5%, and by less if the query's target has less room. `error` and `infos` include the most that any moved.
- Whole numbers are never rounded, and no value moves by more than 0.5.
- Series with an `le` or `vmrange` label are never rounded, since a heat map subtracts each bucket from the next.
- A series keeps its shape. In each run of 60 steps, at least 20 levels are left between its least and greatest value, so an
  availability between 0.9991 and 0.9999 keeps five decimals.
- Raw and mixed answers are never rounded, nor are those with native histograms or to a request with `limit`. To keep every digit of a
  graph, send `draw=false` or plan it with `error: 0`.

Responses of any source are sent as they are written. A client that sends `Accept-Encoding: gzip` gets them compressed where that saves time:

| The client | Gets |
|---|---|
| Is 2 ms or more away | gzip, from 1,400 bytes |
| Is behind a proxy: it speaks HTTP/1.0, or sends `Forwarded`, `Via`, `X-Forwarded-For` or `X-Real-IP` | The same |
| Any other | Plain text up to 128 KiB. A larger response is a gzip stream that is uncompressed for as long as the client reads 2.5 Gbit/s, and compressed from then on. An address that keeps falling behind is treated as far away, and tried again ever more rarely: in the end, every minute or two. |

Behind a proxy that buffers responses and shows none of those signs, add one of the headers.

On Linux, a far client's connection is switched to BBR, so that a refresh after a pause does not start slowly. If the engine does not run as root, that
needs `bbr` in `net.ipv4.tcp_allowed_congestion_control`. Setting `net.ipv4.tcp_slow_start_after_idle=0` does as well.

## Errors

| Status | `errorType` | When |
|---|---|---|
| 400 | `bad_data` | A bad parameter or query. |
| 422 | `execution` | Prometheus would fail too, or the query holds too many points. |
| 503 | `unavailable` | Summaries cannot serve all of it, and raw is forbidden, down, too busy or too costly. Or it reaches a new [gap](#gaps). The message says what is missing and what to do. There are no partial answers, but [an old graph](#requests-for-drawing) may be drawn instead. |
| 503 | `timeout` | The query ran out of time. |

A request rides out a restart of the store. It waits up to 9 s for a store that does not answer, and 2 s once the engine knows that.
One that [agents serve](../../docs/concepts/unplanned.md) waits for the first 20 s of the outage, in which another raw node may take over.

## Subqueries and `@`

These read the same summaries, at other times.

| Query | Panes that it reads |
|---|---|
| `max_over_time(sum(x)[1h:1m])` | Those of `sum(x)` at each minute. The planner adds the hour to the history, and the step to the grid if it is not on it. The request's own steps need not be on the grid. |
| `sum(x) and topk(5, sum(rate(x[1h] @ end())))` | One of `sum(rate(x[1h]))`. All selectors of an aggregation must have the same `@`. |
| `sum(x @ 1799145600)` | One of `sum(x)`, if the plan has that summary for another query and the time is on its grid and in its history. |

In a range query `end()` is the end asked for, even if trailing steps are left out. For the 5 seconds or so until that
pane is complete, the request waits. In an instant query `start()` and `end()` are the time evaluated.

Bounds carry through `min`, `max`, `avg`, `sum`, `count`, `first`, `last`, `present`, `absent` and `quantile_over_time`, and
through `quantile_over_time_by`. Any other function of an approximate subquery is raw.

## Queries that are not in the plan

A query is served from a planned summary if it differs in any of these ways:

| Difference | Planned | Also served |
|---|---|---|
| Spelling | `sum by (a, b) (rate(x{c="1"}[5m]))` | `sum(rate({__name__="x", c=~"1", d=~".*"}[300s])) by (b, a)` |
| The matcher that Grafana's apps add | `sum(x)` | `sum(x{__ignore_usage__=""})` |
| Coarser groups | `sum by (a, b) (x)` | `sum(x)` |
| Matchers on kept labels | `sum by (a, b) (x)` | `sum by (b) (x{a=~"1\|2"})` |
| A narrower matcher on a kept label | `sum by (code) (x{code=~"5.."})` | `sum(x{code="503"})` |
| `rate` for `increase`, or the reverse | `sum(rate(x[5m]))` | `sum(increase(x[5m]))` |
| An offset on the grid and within the history | `sum(x)` | `sum(x offset 1h)` |
| Rank or a smaller k | `quantile(0.9, x)`, `topk(10, x)` | `quantile(0.5, x)`, `topk(3, x)` |

A matcher is applied when the summary is read only if that gives the same series. It does not if the input rewrites
the label, aggregates it away, or has the matcher on only one side of `or`. A matcher on `__name__`, `__type__` or `__unit__`
must be in the plan as it is asked, because most operators drop those labels.

A request has the error target of its planned query, also with its variables filled in or with more matchers. If it could belong to several, the tightest of those
that declare it applies. Any other request has the target of the sketches that it reads, or 1%.

## What is raw

| Query | Why |
|---|---|
| No aggregation, such as `rate(x[5m])` | A summary would be as large as the data. |
| Every selector names one `host`, `instance` or `pod`, or a variable pins one | Its raw series are few. It gets no summary of its own. |
| A recorded metric, in an instant query | It must show [what a ruler has just written](#timing). `plan check` calls such a query `mixed`, since its graphs come from summaries. |
| A negative offset, or `smoothed` | The value depends on the future. |
| A computed duration | It may differ from one request to the next. |
| The groups and times at which a series has the label `__ignore_usage__` | Summaries stand for requests both with and without a matcher on it. |
| `@` inside a subquery, or in an aggregation with a computed parameter | Prometheus gives these a meaning that depends on the whole range. |
| `absent(x)`, `absent_over_time`, `info`, `limitk` | The function looks at the raw series themselves. `absent(sum(x))` is served. |
| `histogram_count`, `_sum`, `_avg`, `timestamp` or `absent` above `a + b` or `a - b`, unless one side is a rate or the like | At a native histogram's reset Prometheus drops such a pair, depending on the steps asked for. `histogram_count(a) - histogram_count(b)` is served. |
| A subquery that is the whole query, has a step longer than its range, or has `start()`, `end()`, `step()` or `range()` inside it | Only a function of a plain subquery is served. |
| A subquery whose step is off the grid, and is under 5s or not whole seconds | Panes are made no finer. |
| Steps or a start that are off the grid | Panes exist only at grid times. An instant query moves back to one. |
| Windows and offsets that reach back more than 32 days | Agents keep no older samples. |
| `quantile_over_time_by` with an error target of 0, or a window such as `61s` | No sketch is exact, and no grid of 5s or more fits that window. |
| A summary for each source that the budgets have no room for | See [planning](../../docs/concepts/planning.md). |
| A request that the plan serves by `agents` | [Asking the few agents](../../docs/concepts/unplanned.md) that hold its series costs less than a summary. |

If one operand is raw, the whole query is. Raw shows a late write at once and a summary only after a round, so a value made from both could have half of it.

## Dashboards

| Read | Passed over, with a note |
|---|---|
| Flat panels, nested rows, legacy rows and schema v2 | Panels of other data sources |
| The API's wrapper, `{"dashboard": ...}` | Library panels whose queries are not in the file |
| Library panels in an export's `__elements` | A GrafanaDashboard that only names a URL or another object |
| Dashboards and rules in a ConfigMap (`data`, `binaryData`), a GrafanaDashboard (`json`, `gzipJson`) or a Kubernetes list | |
| Perses dashboards, plain or as a PersesDashboard. Their variables' queries are not planned. | |

A query is named `dashboard / panel / refId`, with ` #2` added to a repeated name. An expression that cannot be read is
reported with the reason and served from raw; the rest of its file is planned. A variable's `label_values(selector, label)` is
planned as a [drop-down](../../docs/reference/query-files.md#drop-downs), and works as an `expr` in a query file too. A variable's
`query_result(expr)` is planned as an instant query, and listed with the drop-downs. The queries of other variables and of
annotations are not planned.

## Variables

`$v`, `${v}`, `${v:format}` and `[[v]]` work in dashboards and query files.

| Where | Example | Result |
|---|---|---|
| A matcher's value | `service=~"$service"` | The matcher is dropped and `service` becomes a filter, so any value, several or All are served. |
| The same, always with one value | `instance="$node"` | The label is also pinned, if every selector has it. A query pinned to one host is left to raw. |
| Anywhere, for a constant | `${prefix}_total` | Its value. |
| Anywhere else | `by ($label)`, `[$window]`, `topk($k, ...)` | One form for each value that the file lists, up to 32 combinations. Windows over a day count only if saved as the current value. |

If the file lists no values, a number outside the aggregation needs none, and the k of a `topk` is planned up to 100. So is a k from a text box.
A metric name, a label name, a window or a grouping does need values, and its expression is served from raw. So is one with
`$__from` or `$__to` inside an aggregation.

In a Grafana dashboard, backslashes in a value are doubled unless the reference names a format, as in `${v:raw}`. Labels in
saved ad hoc filters become filters. A "Group by" variable is planned cleared, as saved, and with each listed label.
A custom variable's choices are those of its query, as a list with commas or in JSON. `${v:text}` and `${v.property}` stand for their names and properties. A switch has its two values.
Rows and tabs of schema v2 may have variables of their own.

## Windows

Grafana's macros depend on the time range and the panel's width. Terrace plans for the picker's ranges from 5 minutes
to 24 hours, the dashboard's quick ranges up to 24 hours, and its saved range, in panels from 200 to 2,500 pixels wide.
[Longer ranges](../../docs/reference/topology.md#long-ranges) than a day are kept only at their own steps.
With no other settings, `$__rate_interval` becomes:

| Window | Steps | History |
|---|---|---|
| 1m | 15s, 20s, 30s | 24h |
| 1m15s | 1m | 24h |
| 2m15s | 2m | 24h |
| 5m15s | 5m | 24h |

`$__range` becomes each of those ranges, and in an instant panel they are taken to end now. Other ranges are served only for sums of `rate` and `increase`.
A panel's min interval and max data points, and a query's min step,
resolution and instant flag are honoured. A variable in those settings counts with its saved value. Steps under 5s are
left to raw. A panel's relative time is planned like a saved range. Its time shift and time comparison are planned up to 7 days together; with more it is `mixed`.

Grafana aligns a range in the viewer's time zone. So unless the dashboard is set to UTC, long steps are also kept on the half
hours, or on the quarter hours if it is set to a zone such as Asia/Kathmandu.

Dashboards do not record their data source's scrape interval. Put Grafana's provisioning file or a GrafanaDatasource among the
paths, and its `timeInterval` is used: that of the source which the panel names, or else of the default one. Failing that,
`--scrape-interval` is used, or 15s.

Perses takes a query's `minStep`, or else the scrape interval, as the least step. Its `$__rate_interval` is the step plus that, and at least four times that. The scrape interval
comes from a data source in the dashboard or among the paths, or else from `--scrape-interval`, or is 1m.

## Folders and encodings

Folders are read at any depth, in order of name, following links. Names that start with a dot are ignored. Files that do
not end in `.yaml`, `.yml`, `.json` or `.rules`, or that hold something else, are passed over with a note. A broken file
that has an `expr` key is an error, so that its queries cannot drop out of a plan unseen. Other programs' settings in a ConfigMap are ignored.

Files are UTF-8, or UTF-16 with a byte order mark. Their sizes, and that of a plan, have [limits](../../docs/reference/topology.md#limits).

## Remote Read

    remote_read:
      - {url: "http://127.0.0.1:9090/api/v1/read", read_recent: true}

An engine returns raw samples, with replicas merged. A read has the login, queue and `--query-raw-*` limits of a raw query,
and must fit in the engine's memory. Raw nodes stream larger ones. A read that reaches into a loss is refused, unless its URL has `?despite_loss=true`.

## Other rulers

Engines can [run rules themselves](../../docs/tasks/alert.md). To keep another ruler, install the rule files without `--evaluate`, and point it at an engine:

    vmalert -rule=rules.yml -datasource.url=http://ENGINE -remoteWrite.url=http://AGENT -notifier.url=http://ALERTMANAGER

- An engine knows vmalert by the `step` that it sends, so leave `-datasource.disableStepParam` off. It [evaluates at the very time asked for](#timing), so each recorded point and
  staleness marker is right for its timestamp. Use intervals and offsets that are multiples of 15s or 20s: any other time is evaluated from raw.
- A point reflects every write that was acknowledged before its request. Set the ruler's delay to the time that your senders take.
- For that, each request waits for a round, which all that are waiting share. Such rounds are 50 ms apart, or 2 ms for each agent of the largest shard if that is more: 250 ms with full shards of 125.
  A group's rules run one after another, so each takes at least that long. If a group would outlast its interval, give it a `concurrency`.
- Give a ruler that sends no `step` the parameter `max_lag=0`. Otherwise it stores the value of an earlier pane under the time that it asked for.
- If late data changes a point that is then recorded again, the first value stays, and vmalert gets a 400.
- A rule that reads a recorded metric [sees every sample that has been acknowledged](#timing). vmalert sends its results in the background,
  so give a group that reads another's results a longer `eval_delay`, as with any store.
- `params: {max_lag: ["0"]}` in a group gives Prometheus's own timing, from raw.
- A recorded series keeps its labels. One that has a `host` or `instance` label belongs to that source, whose own agent then fetches it from the store. That goes for vmalert's `ALERTS` series too.

## Differences from the specifications

A test sends over 100 awkward requests to Prometheus, an engine and the raw store, which hold the same samples, and
requires the same status, error type, warnings and data. These differences are deliberate:

| Specification | Terrace |
|---|---|
| Remote Write 2.0 allows a 2xx only if everything was written | Exemplars and start timestamps are dropped. The answer is 204, and counts 0 exemplars written. A 400 would make senders report good samples as failed. |
| Remote Write asks senders for sorted labels and samples in order | Any order is accepted. |
| Label and series look-ups go by whole blocks | Those from summaries go by panes, and trail by up to `max_lag`. |
| The HTTP API describes the server and serves its own web pages | Of `status/*` there are only `buildinfo` and `tsdb`. There is no `parse_query`, `features`, `search/*`, `query_cost` or `admin/*`. `stats` gives [Terrace's own figures](../../docs/reference/tuning.md#where-a-querys-time-went), in the `terrace` object. |
| Experimental PromQL needs a flag | It is always accepted. |
| Prometheus evaluates at any time, even `NaN`, and fails on a step under 1 ms with 422 | A time outside the years 1678 to 2262, or such a step, gets 400. |
| A look-up whose `end` is before its `start` is left undefined; `query_exemplars` without a selector gets 204 | The first may list other series than Prometheus does. The second gets an empty list. |
| Prometheus sends CORS headers, and compresses whenever asked | There are no CORS headers. A response is compressed only [where that saves time](#large-answers). |
| OTLP reports rejected points in a 200 | They get a 400, as in Remote Write. The other points are stored. |
