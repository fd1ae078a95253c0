**Replaced.** This entry is about a mechanism that is gone. Its subject: choosing an HA pair's replica at each write.

# A pair's rules waited 75 s for a series that the leader no longer had

**Found by** tracing the holds in runs of two real Prometheus servers, in which one of them or the agent was killed.

**How it showed.** After the agent's restart, one queue of the other replica stood still for 75 s, and new histograms lacked a bucket of their first scrape until it went on.
After the leader's restart, the other's backlog stood still too. When that server was then killed, its staleness markers were lost, and ended series stayed live for five minutes.

**Cause.** A rule's sample waits for the leader's of the same time, unless the leader has ended the series. A process that first heard of the series by its marker took it for live. And a server that has restarted ends none of its old series.

**Fix.** A first sample that is a marker counts as one. A series is expected only of a replica that made the evaluation after its last sample.

**Test.** `TestNothingWaitsForASeriesThatTheTwinNoLongerHas` in `internal/role/agent/replicas`. Its two cases waited 85 s and 75 s before.

**The fix caused a bug,** which its independent check showed. That evaluation was sought only within a scrape interval and a half of where it might end, so a rule three times slower than the scrapes never waited, and its buckets were mixed.
All of the span is now searched: `TestASlowRulesEvaluationIsOneReplicas`.

**Cost.** None was seen.
