# One analysis says what a rule reads and gives

## Problem

Four walkers of the tree each answered one question: what a rule selects, how far back, which labels it carries, and which it pins. Each took a function that it did not know
for harmless. Testers found rules that were never mended, alerts that did not wait, and two teams that wrote one series.

## Options

| Option | Why, or why not |
|---|---|
| Mend each walker | The next function would have the same four holes. |
| Observe what a query selects as it runs | The checks of teams and the order of groups need the answer before any query. |
| One walk, by a table with a row for each function and operator | Kept. Whatever has no row pins nothing, carries nothing, and gets instant queries. |

Durations are worked out by Prometheus's own `PreprocessExpr`, as for an instant.

## How it is checked

One test fails if the parser knows a name that the table lacks. Three hold the table to Prometheus's engine, on expressions that `test/support/grammar` draws from the parser's lists:
every series has the stated shape, no sample outside the inputs changes a result, and an allowed range equals its instants. CI draws 4,000 for each. A run with 90,000 other ones passed too.

## What may be asked as a range

Everything but `start`, `end`, `step`, `range`, `limitk`, computed durations, `@`, negative offsets, an aggregation with a computed parameter,
and a sum of histograms that is read without its buckets.

## Wrong guesses

- **That `topk` needs instants,** since ties go by the order of the input. With a constant k the dialect breaks ties by labels, and the test found no difference.
- **That `info` carries its operand's labels.** It may add any, so a series without a label can give an alert that has it. Only `instance` and `job` are carried.
