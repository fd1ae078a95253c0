# A sum of one series, on a tie (27.1)

**The report.** A raw `histogram_quantile(0.99, ...)` of `rate(...[1m])` gave 0.25 where Prometheus gave 1. Of 100 requests, 99 lay in the bucket up to 0.25,
and the next two buckets were empty. Each bucket had one series, so the order of a sum could not be the cause.

**The wrong guess** was that `rate` differs from Prometheus's in its last bit. It does not. `TestARateHasPrometheussLastDigit` compares `rate`, `increase`, their sums
of one series and the quantile of a bare `rate` bit for bit, on agents, on raw nodes and in the engine, with scrapes that jitter.

**The cause** is [the rule for ties](../../decisions/sums-on-a-tie.md). It applies above every `sum`, by the query's shape, since no value says how many series went into it.
The rank is 0.99 times the total, and the bucket's count is 99 times a factor. The two are equal in real numbers, and differ by a last digit in floats.
Terrace takes them to be equal, and gives 0.25, which is the p99 of those requests. Prometheus goes by the last digit, and gives 0.25 at some steps and 1 at others.
`TestASumOfOneSeriesTiesAsInPrometheus` is marked to fail. Its data ties at every step, and 79 of its 808 points differ.

The manual says that a tie can fall otherwise than in Prometheus. But the definition of exact excuses only the order of a sum, and a sum of one term has no order.
Comparisons, roundings and rankings above such a sum differ in the same way.

## Options

None is built. The figures are those of [the earlier trial](../../decisions/sums-on-a-tie.md#options).

| Option | Ends it for | Costs |
|---|---|---|
| Delete the rule | Every operator | Summaries and raw differ again at 44 of 4,344 points of quiet services' quantiles, and at 267 of 4,858 comparisons. That brings back two closed reports. |
| Carry each sum's compensation, and delete the rule | Float sums that are read as they were stored, of one series or many | 26 to 44% more bytes, and a merge of 43 ms for 28. Regrouped sums, native histograms and memos still need the rule. |
| One bit in each cell, for "more than one term" | An operator directly above the sum. It is not complete even there: a sum of two terms has no order either. | A new format for blocks, patches and tiles. The Prometheus engine has no place for the bit, so its path would count the terms in a second aggregation. |
| One such bit in each pane | Queries in which no group has two series | A service with one host, beside others with many, stays as it is. |
| No rule for a sum within one source | Panels for one host | The same, and such a sum would differ between raw and a summary that is regrouped. |
| Go to raw whenever the rule changes a result | Every operator | A day's graph of 500 services nearly always has such a step, and on a large fleet that read is refused. |

## State

Open, and waiting for a decision on the contract. A model that reviewed this entry found no cheap and complete fix either.
It is a choice, and not a limit that no code could lift: compensation matched Prometheus on stored sums. But each fix costs the main path,
and its only effect is to replace the true quantile by Prometheus's rounding error.

We recommend that "exact" mean what Prometheus returns for sums that are moved by up to 1e-9 of their size, whatever their number of terms. That is how the rule was first justified.
If the answer must be Prometheus's to the digit, compensation is the option to build, together with the next change to the format of sums.
