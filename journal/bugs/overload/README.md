# Bugs: memory and overload

Whatever an entry's title says, only the bugs in [the known issues](../../../docs/known-issues.md) are still open.

- [A large scrape passed the ceiling, or kept failing (6.1, 7.5)](large-scrapes.md)
- [Reads of long labels passed the ceiling (6.3)](long-labels-passed-the-ceiling.md)
- [One dead agent stopped all rounds (5.2)](one-dead-agent-stops-rounds.md)
- [One engine's full disk took queries off summaries (5.6)](one-full-disk-empties-the-plan.md)
- [One step of huge histograms outlasted its timeout (5.13)](one-step-outlasts-its-timeout.md)
- [Overloaded queries got no reply in 30 s (5.3)](overloaded-queries-get-no-reply.md)
- [Queries that left summaries kept them stale (5.1)](queries-keep-summaries-stale.md)
- [A repair started again whenever a shard moved (5.7)](repair-restarts-for-ever.md)
- [The roll-up of one source's backlog passed the ceiling (6.4)](roll-up-of-one-source.md)
- [A small agent refused writes with long random labels (20.10)](small-agents-refused-random-labels.md)
- [Stand-ins passed an aggregator's ceiling (6.5, partly fixed)](stand-ins-pass-the-ceiling.md)
- [Paths that are not charged (6.6, partly fixed)](uncharged-paths.md)
- [Look-ups, wide reads and large repeats got 503 for good (6.8)](wide-blocks-and-large-repeats-got-503.md)
- [Evaluations passed a small agent's budget](bug-calls-pass-a-small-budget.md)
- [Refusals took 13 s where 5 were promised](bug-eviction-renews-the-wait.md)
- [A planned graph was refused for memory where slices would fit](bug-graph-refused-for-memory.md)
- [A join that copies a changing label was charged too little](bug-join-charged-too-little.md)
- [A query of the largest histograms outlasted its timeout](bug-largest-histograms-outlast-timeout.md)
- [An engine with a lowered `--memory` loaded the whole running plan](bug-lowered-engine-memory.md)
- [Patterns and look-ups passed an engine's ceiling, and `format_query` did not end](bug-parsing-not-charged.md)
- [A planned query waited behind heavy graphs, and overload was refused late](bug-planned-query-behind-heavy-ones.md)
- [Quick installs took an engine past its budget](bug-quick-installs-pass-budget.md)
- [A refill of native histograms took an agent past its ceiling](bug-refill-by-count.md)
- [One help text that many metrics shared took an agent past its ceiling](bug-shared-help-passes-ceiling.md)
- [Label values for a very long selector were refused as a failure of the store](bug-long-selector-in-a-url.md)
- [Five kinds of memory were not charged in advance](memory-that-was-only-measured.md)
- [A node that was short of memory closed new connections, health checks too](short-of-memory-closed-connections.md)
- [Quick refusals under overload turned away queries that would have had their turn](short-waits-refused-on-a-guess.md)
- [Starved controllers](starved-controllers.md)
- [An emptied engine took minutes to be ready](an-emptied-engine-took-minutes.md)
- [A backlog of writes did not drain (30.12)](a-backlog-of-writes-did-not-drain.md)
- [An aggregator that had fallen behind never caught up (30.18)](an-aggregator-that-was-behind-never-caught-up.md)
- [An outage of the bucket outlasted itself, and a throttle made nodes ask faster (30.8, 30.9)](outage-of-the-bucket-outlasted-itself.md)
- [After an outage of the bucket, raw nodes had no files left (30.6)](raw-nodes-ran-out-of-files.md)
- [Long repairs timed out, lost their work, and began again (30.5)](repairs-timed-out-and-began-again.md)
- [Pods that ended without markers filled an aggregator (bug 34.9)](silent-pods-filled-an-aggregator.md)
- [History on its way was not charged (a part of 34.6)](history-on-its-way-was-not-charged.md)
- [One missed ping failed a whole merge of history](one-missed-ping-failed-a-whole-merge.md)
- [A lost region left every dashboard minutes behind (bug 30.4)](a-lost-region-left-every-dashboard-behind.md)
- [The metric of lag said 8 s while graphs were 9 minutes behind (30.14)](lag-counted-only-the-newest-panes.md)
- [After a restart, no aggregator could load a shard of many ended pods (bug 30.19)](no-aggregator-could-load-a-shard-of-pods.md)
- [A merger took the room of a shard that it waited for (30.23)](a-merger-took-its-own-shards-room.md)
- [A repair waited out a cut between aggregators (30.22)](a-repair-waited-out-a-cut.md)
- [A shard stayed on a list of aggregators that could not read (30.24)](a-shard-stayed-on-a-list-that-could-not-read.md)
- [Pages of buckets took an aggregator past its ceiling (bugs 34.12 and 34.13)](pages-passed-the-aggregators-ceiling.md)
- [A rollout waits out a cut between aggregators (30.25, open)](a-rollout-waits-out-a-cut.md)
