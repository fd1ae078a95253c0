# A planned query waited behind heavy graphs, and overload was refused late

**Found by** the independent check of the guards. The late refusals were seen in the benchmark of storms.

**How it showed.** One client kept 12 graphs going that summaries could serve, each with subqueries over 3,000 groups. Another's planned query took 18 s, where it takes 2 ms at rest.
And of 300 heavy raw queries, some were refused only after 11 s.

**Causes.** Evaluations from summaries entered their queue with no kind and no way to be stopped, so heavy ones held every slot. A query that reads no series took no turn at all.
The queue for raw knew a cost only as a lower bound: 50 ms, then 2 s, and the truth when the first had ended. Each step refused another batch.

**Fix.** Evaluations have a queue of their own, with [lanes by cost](../../../docs/concepts/overload.md). One that outlasts its lane is stopped, frees what it made, and starts again.
The scheduler decides within a query's first second, taking an unmeasured one for ten times what the client's newest long query has had, and counting the client's running work.

**Not chosen.** Never refusing after the first second leaves the same queries to time out. Taking every unmeasured query for 10 s would refuse most of a dashboard's first load.

**Tests.** `TestHeavyGraphsFromSummariesHoldUpNoPlannedQuery` in `internal/execution/query`, and `TestAStormOfUnknownCostIsRefusedQuickly` in `internal/platform/schedule`.

**Cost.** An evaluation may lose up to a second of work when the long lane is full. A storm's own client gets fewer answers than could have been served.
The scheduler's metrics count evaluations under `resource="evaluations"`.
