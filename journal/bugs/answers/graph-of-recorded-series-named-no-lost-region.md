# A graph of recorded series did not name a lost region (bug 33.15)

A model that checked clients' records found it. `sum(host:requests:rate1m)` fell from 240 to 120 with no warning, while the rule's expression written out had one.

**Cause.** A warning needs a source that is behind or silent on the query's own metrics. A rule writes punctually, and ends its series with markers.

**Fix.** Each engine keeps the selectors that installed rules read, by the metric that they record. An answer also has the outages of those inputs, through any chain of rules. Past 32 inputs, any region's outage counts.
The first version went by names alone. A model that tested it got no warning for `{team="t"}`, and a needless one for a sound host's series. Rules are now chosen by their fixed labels too, and a matcher on a label that a rule carries narrows its inputs.
The counts stay those of the recorded series. Counting the inputs too would have every chained rule ask the store about each late host again.

**Tests.** `TestAnAnswerOfARecordedSeriesNamesTheLostHostsOfItsInputs` and `TestASelectorOfRecordedSeriesLeadsToJustTheInputsBehindThem`.

**Left.** Series that another ruler records have no known inputs. The warning ends when the hosts are back, which may be shortly before the points are mended.
