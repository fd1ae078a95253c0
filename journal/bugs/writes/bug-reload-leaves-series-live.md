# A reload left the old series live, or was applied though it failed

**Found by** the independent check of clients and connectors.

**How it showed.** After a reload that set `honor_labels`, `sum(connections)` read 200 for 100 for five minutes. A reload whose job named a missing `ca_file` got a 500, but it had stopped one job and relabelled another.

**Cause.** The order of samples was kept by a series' labels before the agent renamed `host`. The old and the new series shared one order, so the old loop's staleness marker, which comes two intervals late, seemed to go back in time.
And the scrape manager applies a file job by job, with no way back.

**The same mistake elsewhere.** A reload that changed `external_labels` renamed every series under a running loop, so none of the old ones got a marker. Prometheus's Remote Write does that too, but it doubles sums all the same.
A missing file of HTTP discovery was only logged, and its job then scraped nothing.

**Fix.** The order goes by the labels that are sent. The external labels are a hidden label of each target, so a change makes new targets, and the old ones end their series.
A reload first builds every HTTP client, and applies the old file again if the managers still fail. At start a missing file is still only logged, so that it does not stop an agent's other writes.

**Tests.** `TestAReloadThatRenamesASeriesEndsTheOldOne` and `TestAReloadThatFailsChangesNothing` in `internal/role/agent/scraper`.

**Cost.** As for any relabelled target in Prometheus, the old and the new series can both count for up to one interval.

**A job that is renamed or removed.** The independent check suspected this too. Prometheus stops such a job's loops without staleness markers, so its series counted under both names for five minutes.
Now the job stays without targets until a reload that comes after its markers. `TestAReloadThatRenamesAJobEndsItsSeries` shows it. A job that is renamed across a restart still gets no markers, as in Prometheus.
