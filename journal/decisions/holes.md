# One noisy service

## Problem

One pod put 150,000 ids in `route` for 75 s. At 786a945 the summary by service and route outgrew its reservation, the controller sent its query to raw, and every service's panel stayed there after the rollback.
Likewise one group of native histograms that could not be added up made its whole pane undecided.

## Options

| Option | Why not |
|---|---|
| A partition is the unit of overflow | A sixteenth of the services go with the noisy one, and a small summary has no partitions. |
| Stop taking new groups at a quarter of the cap | A plan that was installed on an empty cluster borrows far more than that, and would lose groups that fit. |
| Mark the groups with a special label and value | All formats would carry it unchanged, but a reader that did not know would return it as a series. |
| Keep the marks in the engine's ledger | A pane on disk could be newer than the checkpoint that lists its marks. |
| **A pane lists the labels of the groups that it lacks** | Chosen (8d28bcc). |

A node sheds only where it would otherwise fail. It looks for the labels that over half of its keys share, on more keys than the summary was planned for, so it needs no hint of which label is the service.
If all groups have grown alike none stand out, and the controller plans again as before.

The first version looped for ever under a cap smaller than one key, shedding the same labels again. The planner's test of predicted memory hung on it.

## Result

Two agents, default budgets, 150,000 ids, one run each:

| | 786a945 | Now |
|---|---|---|
| Another service's panel by route | Raw, and still 555 s after the rollback | From summaries throughout |
| All services by route | The same | Raw, until under 40 s after the rollback |
| Totals by service | From summaries of a new generation | Raw, for that same time: 90 to 200 ms |
| Generations | 2 | 1 |

The totals are the cost. They read the same summary, and the release's new plan gave them one of their own.

A query that fits nowhere is now tried again after a minute, and then ever less often (4965695). Groups that crowd a summary for five minutes are taken for growth, and get a new plan if one fits.

Sums of histograms whose zero thresholds differ are decided if every bucket is 65,536 times the wider threshold or more (acf1304). That is one bucket at the coarsest schema, so no order of terms can widen the zero bucket.
