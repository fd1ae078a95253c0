# A join that copies a changing label was charged too little

**Found by** reading, in the search for [memory that was only measured](memory-that-was-only-measured.md).

**How it showed.** `m * on () group_left (pod) topk(1, timestamp(pods))` makes a series for each of `m` at every step, and each has room for all steps. It was charged for those of `m` alone, so a node could pass `--max-memory`.

**Cause.** A join was taken to have as many results as its larger side has series. That holds for one step.
Even with no copied label, the engine keeps the labels of every pair that it has matched. And a fill modifier adds the series that have no partner.

**Fix.** Both operands are watched before the join runs (`query/pairs.go`). Series of one key count as a pair if their lives overlap, and as a result if their copied labels differ too. The charge grows as they are counted.

At first tables from summaries were watched in the engine too, and `TestOperatorsMatchPrometheus` failed in 9 runs of 12. A watched operand comes out in another order, and of the
notices about types that do not match, a step keeps the last. Tables are now read beforehand. From raw, that order was the store's, and is now arbitrary, as it is in Prometheus above any other function.

| Not chosen | Why |
|---|---|
| The product of the two sides, for each key | A service that is deployed ten times a day would be charged ten times what it takes. |
| Counting at the selectors | Aggregations and relabelling lie between those and the join. |

**Tests.** `TestAJoinIsChargedForALabelThatKeepsChanging`, its twin for summaries, and `TestAJoinIsChargedOnlyForSeriesThatMeet` for the other direction.

**Cost.** In a graph or a subquery, such a join copies each raw operand once more, which takes time and is charged. One whose smaller side is aggregated by the matched labels is not watched, since its partners cannot change.
