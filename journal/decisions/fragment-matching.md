# Finding a query's summaries

## Problem

A dashboard adds matchers to a planned query whenever someone picks a variable. The summary was built without them, so
they must be applied to its result. That is right for `sum by (a) (x / y)`, and silently wrong for
`sum by (a) (x{a="1"} or y)` or below a `label_replace` that sets `a`.

## Decision

An input's *shape* is its canonical text without matchers, and the index is a map from shapes. For each extra matcher,
one walk of the expression gives each node one of three effects: unchanged, filtered, or changed. Only *filtered* at the root
lets the matcher move. The rules hold whatever else the selectors require, so matchers move one at a time. A bind takes 4 µs
among 1,000 summaries.

Two simpler rules were considered and not built. Moving matchers only for single selectors loses every ratio inside a sum.
Moving those that all selectors share is unsound for `or ignoring (a)`, and misses a matcher on one side of a join.

Prometheus's printer is not used for the text. It keeps the author's parentheses and label order.

The planner and the engine enumerate a query's ways with the same function, and the report's `served` column comes from
binding each query to the finished plan. So a report cannot promise what an engine will not do.

## Evidence

`oracle_test.go` plans a random query, asks a narrower one, evaluates the leaves source by source from only the samples
within reach, and compares with Prometheus. 6,000 seeds give 1,954 non-empty answers, 1,044 of them with moved matchers.
Eight rules were then broken on purpose, one at a time. The test caught seven. It missed `or` across an ignored label,
which now has a case of its own.

541 expressions from public dashboards were also run through agents' evaluation, merges and columns on generated data,
with and without their filters. 535 equalled raw, 499 of them with series in the answer. On the other six the generated
data made a join many-to-many, which is an error.

Fuzzing the canonical text found one fault: `0/0` folds to a NaN with its sign bit set, which was printed in parentheses
and read back without.

## Joins that name labels

`a * on (instance) b` is local only if `instance` names the source. Pushing it down is far smaller on a fleet, but
data with a `host` label makes every pane undecided. The planner prices that risk, so a small cluster keeps the operands
and a fleet pushes down unless measurement shows the join failing.

## Not done

A subquery over an aggregation is raw. Its leaves would need times other than the request's. It was 1 of the 548
aggregating expressions.
