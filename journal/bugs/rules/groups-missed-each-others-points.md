# Groups missed each other's points (4.1)

**Found by** a model testing rules.

**How it showed.** The third group of a chain recorded 450 for 600 at every evaluation, and its alert never fired. So did the reader of a recorded name with no colon.

**Cause.** Groups share their times, so that panes can answer them. A window that ends at such a time is a point short until its writer has run.
The only order was a delay of 2 s for a group that named a metric with a colon.

**Fix.** At each install an engine works out which groups may read which, across owners, from selectors and the rules' names and labels.
A reader asks the writers' engines how far they have come, and waits. One group of each cycle has its times moved by milliseconds, so no wait leads back to itself.

| Option | Why not |
|---|---|
| A delay for each step of a chain | It is a guess at how long a write takes, and fails under load. |
| Times of its own for every reader | Each step adds an interval of delay, and every such group leaves the summaries. |

**Test.** `TestAGroupSeesEveryPointOfThoseThatItReads`, on random graphs with cycles. `chained-groups-miss-each-others-points.py` records 600.

**Cost.** A group that closes a cycle is evaluated from raw. A reader still goes on without a writer that is 10 s late.
