# Planning what Grafana sends

## The problem

At 786a945, `terrace plan check` called many panels "summary" whose requests then went to raw. A day in a half-width panel has
a 2m step, and that window was kept for 12 hours. Hourly bars in India fall on half hours. A constant's backslash was not doubled.
On an ordinary service dashboard planned for 40,000 agents, 38 of 39 queries were "summary", although requests that chose a
service were raw; only a note said so.

The rules were taken from Grafana's source (the Prometheus data source's interval, escaping and group-by code). No running
Grafana or Perses was used to confirm them. That Perses follows the same arithmetic is an assumption.

## Choices

Only the chosen options were built. The others were rejected by reasoning, and have no measurements.

| Question | Chosen | Rejected |
|---|---|---|
| Panel widths | Every step that widths from 200 to 2,500 pixels give. Rounding leaves few: `$__rate_interval` still has four windows, and only one of them needs more history. | The width in `gridPos`: viewers' screens differ, and any panel can be opened full size. |
| Time zones | Refine a step to its common divisor with 30 minutes, or 15 for a dashboard set to a quarter-hour zone. An hourly summary has twice the panes. | 15 minutes for all: it turns every 2m grid into 1m, for three zones. A table of zones: most dashboards say "browser". |
| Time shift and relative time | Planned up to 8 days back, and `mixed` beyond. | No bound: one panel of last year would have the plan refused for passing the store's retention. |
| A dashboard saved at over 24 hours | A note. | Planning it: each further step is another window of `$__rate_interval`, for every panel. |
| `$__from` and `$__to` | Cut the expression with two pairs of numbers, and plan it if both need the same summaries. | Counting parentheses, as is done for other unknown numbers: it takes `(($__to - $__from) / 1000)` for an aggregation. |
| Whether a filter is served | Keep one form with its variables' matchers left in, and bind it as an engine would. | Trusting the list of filter labels. It assumes that every selector has the matcher, which is false on one side of an `or`. |
| Several matching summaries | The first way whose summaries have the history, or else the first. | The first way alone: 20 minutes of `increase` hid 6 hours of `rate`. |
| What an install changes | The command compares the reports before and after, which also works with older controllers. | A list from the controller, which is safe against a concurrent install but needs a stored field for repeated requests. |

## Results

`terrace plan check` of 20 public dashboards and rule files together, for the default fleet, one run each on a busy machine:

| | Summaries | `summary` | `mixed` | `raw` | Time |
|---|---|---|---|---|---|
| 786a945 | 1,444 | 579 | 3 | 385 | 1.4 s |
| Now | 1,481 | 529 | 60 | 386 | 1.7 s |

The second row includes other changes since that release. Among the new `mixed` rows are both filters that never were served and
instant queries of recorded metrics, which now read raw. The service dashboard went from 38 `summary` and no `mixed` to 16 and 23.

## The last three cases

- **"All" over 40,000 hosts** is 1.4 MB of query. The limit is now 2 MiB, since a query is charged 64 bytes for each of its own. Parsing it still takes about 0.8 s.
- **Instant queries with steps of 1m or more** were raw for part of each step. A summary has one grid and one history, so the planner either refines the whole history to 30s or adds a twin
  with ten minutes of it. At steps of 1m the two cost about the same, and the twin wins when disk is short.
- **`@ end()`** is not mended: it comes from the agents until its pane is complete. See [subqueries and @](subqueries-and-at.md).
