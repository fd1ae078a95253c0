**Replaced.** This entry is about a mechanism that is gone. Its subject: cortex as the store.

# On Cortex, label names were cut short with no warning

**Found by** the independent check of clients, in random look-ups against Prometheus.

**How it showed.** `/api/v1/labels` with a selector and `limit=40000`, as Grafana sends it, listed 4 of 5 names on 42,001 series. Nothing said that it was truncated.

**Cause.** With a selector, Cortex finds names by listing series, and applies the limit to those. The names then seemed to be under the limit.

**Fix.** A foreign store is asked with no limit, and the names are cut afterwards. The shipped file also has ingesters find the names themselves. That alone would mend only the rings that take the new file.

**Test.** `TestALimitOnLabelNamesIsNoLimitOnSeries`.

**Cost.** With an older file, such a look-up lists all its series inside Cortex, and past `max_fetched_series_per_query` is refused as too costly.
