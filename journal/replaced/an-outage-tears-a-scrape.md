# An outage that tears a scrape changes alerts (11.16, open)

Replaced in 0.5.0 by [one rule for missing data](../decisions/one-rule-for-missing-data.md).

**Found by** a model tracing an unsteady test.

**How it showed.** Of the last scrape before an outage, `up` was stored and a counter was not. One alert on its rate was resolved, and another paged.

**Cause.** A host is judged by `up`. The rate falls while the next `up` is not yet overdue.

**Fix.** None was built. The ruler could tell only by putting off every page and resolve until the host's next scrape, or by
reading all its series. Prometheus acts on a torn scrape that it receives, too.

**Test.** `TestAnOutageThatTearsAScrapeChangesNoAlert`, which is marked as expected to fail.
