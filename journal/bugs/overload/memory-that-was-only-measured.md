# Five kinds of memory were not charged in advance

**Found by** reading, when the manual's limits were written.

**Cause.** The account saw these only after a collection, when the node could already be past its ceiling.

| Memory | Fix | Test |
|---|---|---|
| The fleet's sources | The controller refuses new ones past a third of its own ceiling, or of that of an engine or aggregator that would keep them. | `TestNewSourcesMustFitEveryNodeThatKeepsThem` |
| The raw store's replay under a lowered ceiling | It counts the log's series first. If they would pass the ceiling, it makes the logs into blocks, one share of the series at a time. If that fails it starts as before. | `TestAStartNeverHoldsMoreSeriesThanItsCeilingAllows` |
| A scrape | Its page is charged as it arrives, and its series as they are parsed. | `TestAScrapeWithoutRoomFails` |
| An agent's series | New ones get 503 past a quarter of its ceiling. It then forgets silent ones by the clock, since its samples' times stand still while all are refused. | `TestNewSeriesFindRoomOnceOthersHaveFallenSilent` |
| Many series with few points each | Groups are counted through label functions and for `histogram_quantile`. Where they cannot be, as above a join, an aggregation is taken to merge nothing. | `TestSeriesWithFewPointsAreChargedPastTheLimitOnPoints` |
| A table from summaries | The read asks before it makes its labels and its columns, also for another engine. | `TestAReadAsksBeforeItAllocates` |

`TestNewSourcesAndSeriesAreRefusedOnceANodeHasNoRoomForThem` shows both refusals on real processes.

Prometheus's scrape loop reads a page whole and shows no one the response, so the charge is at the connection. That says nothing about a compressed page, so agents no longer ask for one.
A limit for each page alone would let many targets add up. Dividing it among the targets would refuse one large exporter beside many small ones.

The independent check of these fixes found two faults. Over HTTP/2 a connection's charge was never given back, since its requests are too short to tell from its other frames, and healthy targets got `up` 0.
Agents now scrape over HTTP/1.1. And the count before a replay left out histograms' buckets. The tests are `TestEachPageOfATargetThatOffersHTTP2GivesBackItsCharge` and `TestAStartCountsTheBucketsOfHistogramsAgainstItsCeiling`.

**What remains.** Looking for the same mistake found one more, in [joins](bug-join-charged-too-little.md). A target that compresses unasked is held only to `body_size_limit`.

**Cost.** Each start of the raw store reads its log once more. Scrapes are not compressed, and use HTTP/1.1. An aggregation above a join may be charged twice what it was, once its series times its steps pass the limit on points.
