# A query stayed off summaries long after its cause was gone

**Found by** the field trials.

**How it showed.** A release put user ids into a label for a minute, and was rolled back. Nine minutes later a panel was still raw, and would have been until the next install.
And a sum of native histograms from two client libraries, whose zero thresholds are 2^-128 and 1e-128, was always raw.

**Cause.** A query that fitted nowhere was reconsidered only when an engine joined. Any two zero thresholds counted as a sum whose result depends on the order of terms.

**Fix.** The controller measures such queries again after a minute, and then half as often each time, down to once an hour. The pause lasts across generations, so a query that fits only until its history is built
costs ever fewer rebuilds. Once the flood is older than the query's history, its size is forgotten too.

Zero thresholds that differ are added if every bucket is at least 65,536 times the wider. That is one bucket at the coarsest schema, so no order of terms can widen the zero bucket.

A group that truly cannot be added up is marked in its own cell. It used to leave its whole pane to raw, and with it the panels of all other services. Reads that include it are still raw.

In one run of the first case, the panel was back on summaries 144 s after the rollback.

**Tests.** `TestAQueryThatFitsNowhereGoesToRawAlone` in `internal/role/controller`, and in `internal/execution/summary` the random sums and `TestAGroupThatCannotBeAddedUpSparesTheOthers`.

**Cost.** A measurement of the fleet at each try. A new kind of cell in block version 4.
