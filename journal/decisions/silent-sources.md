# Sources that fall silent

## Two problems

**A cut-off region looked healthy.** A source counts as behind for PromQL's five minutes of lookback. In one run, from 315 s into a cut, 1,656 answers
lacked a third of the fleet, with `sources_behind: 0` and no warning.

**Late sources filled an engine.** It kept eight decoded lists of them, at about 10 KB a host, with no bound and no charge.

## Memory

40,000 sources of 20 labels stop for 150 s. The engine has a ceiling of 384 MiB, and starts at 9.

| Design | Peak | Queries refused |
|---|---|---|
| A map of labels for each source (8b12857) | 399 and 368 MiB | 445 of 1,100, and 414 of 1,088 |
| The same, dropping labels once decoded, past a quarter of the ceiling | 294 MiB | 0 of 1,146 |
| Postings by label and by set of metrics, cut to size by the aggregator | 89 MiB | 0 of 1,134 |

The second was not charged, and failed the round if the sources did not fit even without labels. That turns late hosts into no answers at all.
In the third the engine charges the room first and tells each aggregator its share. A report that is too large loses detail, in ways that can only raise a count.

## Who knows that a source is silent

| Option | Why, or why not |
|---|---|
| Agents | A cut-off agent is the very case. They also forget a source after 17 minutes. |
| Engines remember who was behind | A restart forgets it, and engines would disagree. |
| The controller, by late agents | It knows no metrics, and misses hosts whose agent still runs. It may be down. |
| A query of the store for each answer | A day of every series of the metric |
| Aggregators, from their rounds, and from the store for what they did not see | Chosen. It needs no new stored state, so it outlives any node. |

Only the last was built. A source that an aggregator sees stop costs no read. One that it did not see is searched for once, backwards, 64 sources at a time.
Steps of up to four hours were cut to one, since the step that finds a source reads all its samples in that span.

Reports have counts by set of metrics and time, and no names. So a silent source counts whatever a query's other matchers say.
`model/census` does not know which call carries a report, and `aggregator/silences.go` takes only lists of sources and a function that finds their endings.
Only `aggregator/endings.go` reads the roster.

## When to warn

"Together" is within five minutes of each other: far longer than a scrape interval, and far shorter than it takes ordinary churn to replace a tenth of a region.
The warning is worked out anew in each round, from the sources that are still silent. So it ends once those are a tenth or fewer, or under 10.
Keeping it until the last is back would need a record of who was in the outage, and one host that never returned would keep every answer warning for a day.

## By source or by metric

The first version went by source, and kept the metrics that were live at its last sample. An independent test broke that: a rule that keeps `instance`,
as the node mixin's do, writes the source for the length of its window, and then ends its series. With any window of 5 minutes or more, 0 of 20 lost hosts counted.

Silence now goes by metric. A source can then stop several times, so each group also has the metrics that its sources had stopped before, and a query counts a source at its first.
The search in the store goes on past recorded names, until it finds a scrape that was left open. A source that is still live is searched only if one of its writers has never answered this aggregator.
Searching all would read the fleet's whole day at each failover. So a new aggregator misses a metric that stopped while the source's agents went on.

## Behind or silent, never both

Counts with no names had a fault: a host that was late with one metric and had stopped another counted in both fields.
Naming every silent source would send 40,000 names to each engine in each round, for a day after a metric is renamed. Only the overdue ones can count twice, and a report lists those already.
So a group of silent sources also has the rows of its overdue members, at 16 bytes each, and a query subtracts those that it finds behind.

Three more places had the same fault:

| Place | Fault |
|---|---|
| The larger of two rounds' counts, field by field | A host that caught up between them was behind in one and silent in the other. |
| A raw answer's second look at the store | It replaced only the count of those behind. It now names who caught up, and they count as silent again. |
| The ruler's count of missing hosts | A host is reported as silent a minute ahead, while it is still behind. So 6 dead hosts of 100 counted as 12, which is an outage of their region. |
