**Replaced.** This entry is about a mechanism that is gone. Its subject: choosing an HA pair's replica at each write.

# A rollout that an HA pair saw through cAdvisor filled its agent's memory

**Found by** the independent check of the fixes for HA pairs. The fix for [short-lived labels](bug-short-lived-label-counts-twice.md) caused it.

**How it showed.** Four exporters had 250 containers of 40 metrics, each container with a timestamp of its own. The containers were replaced once. The agent went from 149 to 861 MiB, and an unrelated sender's writes took 11 s.

**Cause.** Each time at which a series began counted as a scrape that might lack each other new series of its metric. So a cut waited for every pair of containers.

**Fix.** A time counts only once an `up` shows it to be a scrape. If the target has no `up`, or several, only a series that has ended young is considered, and at most three times.

**Test.** `TestSeriesThatBeginAtManyTimesCostFewCuts` in `internal/role/agent/replicas`: 4,950 cuts for 100 series before. The real case then peaked at 199 MiB, and no write took over 0.6 s.

**Cost.** A short-lived series that its exporter stamps is ended only by its own replica.
