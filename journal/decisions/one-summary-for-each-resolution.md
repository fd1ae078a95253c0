# One summary for each resolution

## Problem

A summary got the union of its readers' grids and the longest of their histories. A p99 of 6,000 groups for a day at 15 s, and for 30 days
at 30 minutes, was planned as 30 days at 15 s: 18 GiB of disk. For that reason the importer planned no range over a day, and a dashboard saved at 7 days was raw.

## Options

| Option | Result |
|---|---|
| One summary with a history for each step | Not built. Every tier's idea of which panes exist would change. |
| A candidate for each resolution, which the search may merge again | 637 MiB and 101 MiB. Engines needed no change: they already chose a summary by its grid and history. |

A dashboard's saved range may be left to raw, and is cut to the store's retention. Its author asked for no plan, so it must not get one refused.

Weeks and months that nobody saved are dearer than their disk suggests. `$__rate_interval` has eight more windows there, and every install reads
30 days again: 1.3e13 samples for the whole default fleet. So they are added only after the plan is made, for measured series, and up to a billion samples.
That bound is a guess at a tolerable rebuild. Agents do not measure them: they take the size of the same summary with another window.
A first version let them choose Increase bounds, whose size nobody had measured and which therefore looked cheap.

## Measured

`terrace up` with 2 agents, 80 series, 63 days of samples a minute apart, and a retention of 70 days. Four panels gave 34 summaries, built in 25 s.
One first request each, on a busy machine. Every point equalled the store's within 1e-9.

| Graph | Planned as | From summaries | From the store |
|---|---|---|---|
| Rate by route, 7 days at 10m; at 5m | Saved | 6.0 ms; 9.2 ms | 112 ms; 96 ms |
| Rate by code, 7 days at 15m; 30 days at 30m | Spare | 3.4 ms; 6.9 ms | 113 ms; 376 ms |
| A 30-day SLO, over 30 days | Saved | 9.4 ms | 37.7 s |

With the default retention, that SLO's older steps have windows that reach deleted samples. They stay raw, and the report says which retention would serve them.
