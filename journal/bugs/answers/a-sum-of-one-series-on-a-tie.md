# A sum of one series, on a tie (27.1)

**The report.** A raw `histogram_quantile(0.99, ...)` of `rate(...[1m])` gave 0.25 where Prometheus gave 1. Of 100 requests, 99 lay in the bucket up to 0.25,
and the next two buckets were empty. Each bucket had one series, so the order of a sum could not be the cause.

**The wrong guess** was that `rate` differs from Prometheus's in its last bit. It does not. `TestARateHasPrometheussLastDigit` compares `rate`, `increase`, their sums
of one series and the quantile of a bare `rate` bit for bit, on agents, on raw nodes and in the engine, with scrapes that jitter.

**The cause** is [the rule for ties](../../decisions/sums-on-a-tie.md). It applies above every `sum`, by the query's shape, since no value says how many series went into it.
The rank is 0.99 times the total, and the bucket's count is 99 times a factor. The two are equal in real numbers, and differ by a last digit in floats.
Terrace takes them to be equal, and gives 0.25, which is the p99 of those requests. Prometheus goes by the last digit, and gives 0.25 at some steps and 1 at others.
The data of `TestASumOfOneSeriesTiesAsInPrometheus` ties at every step, and without the fix 79 of its 808 points differed.

The manual says that a tie can fall otherwise than in Prometheus. But the definition of exact excuses only the order of a sum, and a sum of one term has no order.
Comparisons, roundings and rankings above such a sum differ in the same way.

## Options

The third is built, for quantiles. The figures are those of [the earlier trial](../../decisions/sums-on-a-tie.md#options).

| Option | Ends it for | Costs |
|---|---|---|
| Delete the rule | Every operator | Summaries and raw differ again at 44 of 4,344 points of quiet services' quantiles, and at 267 of 4,858 comparisons. That brings back two closed reports. |
| Carry each sum's compensation, and delete the rule | Float sums that are read as they were stored, of one series or many | 26 to 44% more bytes, and a merge of 43 ms for 28. Regrouped sums, native histograms and memos still need the rule. |
| One bit in each cell, for "more than one term" | An operator directly above the sum. It is not complete even there: a sum of two terms has no order either. | A new format for blocks, patches and tiles. The Prometheus engine has no place for the bit, so its path would count the terms in a second aggregation. |
| One such bit in each pane | Queries in which no group has two series | A service with one host, beside others with many, stays as it is. |
| No rule for a sum within one source | Panels for one host | The same, and such a sum would differ between raw and a summary that is regrouped. |
| Go to raw whenever the rule changes a result | Every operator | A day's graph of 500 services nearly always has such a step, and on a large fleet that read is refused. |

## The fix

A pane marks each bucket, and each native histogram, that is a sum of one series. The rule leaves a histogram alone if all its buckets are so marked.
That holds for each group and step by itself, so a service with one host follows Prometheus beside services with many.

- **The accumulators pay no branch.** The first term sets a total's compensation to a negative zero, and any addition replaces that.
- **The marks are a bit for each key,** and only in summaries that keep `le` or have native histograms. A pane whose sums all have several terms has none, which is usual at an engine.
- **The Prometheus engine** is given a `count` beside the sum, of the last bucket alone. That reads a twelfth more of a usual classic histogram, and a native one twice. A presum hands it a zero as a second term where it has added several.
- **Merging** took from 0 to 15% longer in most cases of `BenchmarkDecodeAndMerge`, in three alternating runs on a busy machine. That is about the spread between runs.

We first counted the terms with a hidden function below the sum, which needs no second read. The engine then adds the terms in the order of a Go map, and the test of random native histograms found other answers than Prometheus's.

We also first put the marks beside a pane's other fields. That made every pane 24 bytes larger, and a memo of 720 histograms a seventh larger. They now share one pointer with the holes, and a pane is 8 bytes smaller than before.

A test against a real Prometheus then found 196 of 2,370 points off in one of 32 cases: a quantile of `increase` that was served from the summary of a `rate`.
The rescaling changes the last digit. So a quantile's operand now gets a summary of its own, and such a query that is not installed reads raw samples.

## What the rule still covers

Comparisons, roundings and rankings above a sum still follow the rule, whatever its number of terms. So does a quantile whose operand is not directly a sum of the summary or of the samples:
one of `sum(...) * 60`, or of a sum that the engine finishes above a join. Panes of earlier versions have no marks, and neither have buckets that an agent adds up as constants.
The last err the other way: such a sum of several series goes by its last digit, which the order of terms excuses.

We did not delete the rule, although that looks like the complete fix. It also hides last digits that no order of terms explains, as those of an increase from a rate and of an agent's sliding windows.
Without it, summaries and raw would differ on those, and two closed reports would come back. To carry the marks through every operator would need a second plane in two evaluators, or a second evaluation.
The manual states the rule under limit D. A model that reviewed this found the rest within the allowance of "exact", and a choice rather than a limit that no code could lift.
