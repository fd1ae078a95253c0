# `plan check` said `summary` for requests that went to raw or failed

**Found by** the field trials, and the independent checks of answers and of clients.

| How it showed | Cause | Fix |
|---|---|---|
| `stddev`, `deriv`, `%` or `count_values` above a quantile was always raw | Only the engine knew which operators carry a bound | The list is shared. Planning and binding take no sketch under any other, so such a query gets an exact summary, or is reported as raw. |
| `p99 > 0.5` over 500 services needed raw at 126 of 240 instants, and a difference of two at all | Some service always lies within the bound | Reported as `mixed`, with the reason. The answers were right. |
| A day of `count(count by (shipper) (x))` or of the 20 worst p99s got a 422, from about 35,000 groups | The operands of all steps were held at once, though the answer is small | The engine evaluates such a graph in slices of steps, and keeps only their results. |
| A day of 150 short-lived pods at a time got a 422 | The limit counted series times steps, 62 million for 216,000 points | It counts points. |
| A graph of every one of 40,000 known groups can never be answered | | Reported as `mixed`, with the steps that fit. |
| A k from a text box was raw above its saved value | Only that value was planned | It is planned up to 100. |
| Grafana's "All" over 40,000 hosts got a 400 | Their names passed the limit on a query's text | The limit is 2 MiB. |
| With scrapes a minute apart, a zoomed range was raw if the plan came before the data | Panes of 30 s were chosen for an unknown rate, and nothing planned again | The controller measures such summaries again, 5 s after the first source and then half as often each time, and plans again if they are slow. |

The first attempt at the last had engines report undecided panes. It did nothing: the panes are decided, and only a window's bound is open.
Panes of a minute for every unknown rate would also have mended it, but would have sent instant queries of the usual 15 s scrapes to raw for some seconds of each minute.

Slicing at first missed two paths. A graph that is kept as parts failed before it was reached, and an evaluation with undecided steps reported those in place of its size.

**Tests.** `TestWhatEnginesCannotServeIsNotCalledSummary` and `TestAKFromATextBoxMayBeRaised` in `internal/planning/planner`, `TestASmallAnswerOfManyGroupsIsEvaluatedInSlices` in `internal/execution/query`,
and `TestPanesThatAreTooShortForTheScrapesAreWidened` in `internal/role/controller`.

**Cost.** Fewer rows say `summary`. The first request for a sliced graph takes seconds. Hosts whose scrape intervals differ widely still leave a zoomed range to raw, since only their mean rate is measured.
