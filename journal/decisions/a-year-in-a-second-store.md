# A year of SLOs lives in a second store

**Problem.** Teams report on SLOs over a year, and the store has one retention.

| Option | Verdict |
|---|---|
| A second retention for recorded series | Not built. Blocks mix all series, and reads and caches rely on one horizon for each log. |
| Panes that outlive their samples | Not built. They would stop being a cache. |
| `terrace export` to a second Terrace, whose agent drops the rest by relabelling | It worked already, but read and sent the whole fleet. |
| `terrace export --match` | Chosen. |

**Which sources to read.** Headers were the first thought, since they name metrics. But they have only hashes of the names, so they cannot decide
the usual `{__name__=~"slo:.+"}`, and they have no other label. The export instead asks the store's index, once for each pass, selector and source label,
which hosts have such series at the backlog's times. In `TestOnlyTheSourcesOfSelectedSeriesAreRead`, 52 sources write and three are read.
All headers are still fetched, and the look-up was not timed on a large fleet.

**Several selectors** are one read of the union of their names, filtered in the export. A read for each would send a series twice if it matched two.

**Tests.** That one, `TestBothStoresHaveTheSameSelectedSamplesThroughCrashes`, and on real processes `TestASecondTerraceIsFedOnlyTheRecordedSeries`.
