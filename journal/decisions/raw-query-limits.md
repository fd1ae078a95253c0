# Keeping raw queries in their place

**Problem.** One careless raw query can read the whole fleet. It must be refused early, must not slow planned queries,
and must not make a drop-down or a health check wait.

**Counting samples.** The Prometheus engine has cost limits, but its source shows that it counts a sample when it evaluates
it, after all of a selector's series have been fetched. With a remote store, those chunks are already in memory by then.
Guessing from series × time would refuse short-lived pods unfairly. So every 61st series is counted as it arrives, and
stands for the 60 before it. A query with fewer series pays nothing.

**Turns.** A request takes its turn when it first reads the store, not when it arrives. So `1+1`, and every planned query,
passes a full queue. The order of turns is in [scheduler.md](scheduler.md). Label look-ups have no cache: any cache could hide a series from a
caller who has just waited for its write.

**A frozen store.** The first version waited out the 2-minute time-out, since the kernel of a stopped process still accepts
connections. A shorter limit on silence would kill honest queries that sort a million series before they send the first.
Now a request that has waited 2 s asks for a metric that does not exist, and gives up if that takes 7 s. Waiting requests share the probe.

**Status.** A query over a cost limit first got 422, as in Prometheus. It gets 503 now: it can be served neither way, and
when a planned query's panes are briefly missing, asking again is the right thing to do.
