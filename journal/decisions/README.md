# Design decisions

Each entry has a problem, the options that were tried with their numbers, and why one was chosen.

## Rounds, freshness and failover

- [Panes are pulled, and revisions are positions in the raw store](pull-not-push.md)
- [Rounds read the log](rounds-from-the-log.md)
- [Engines on the log](engines-on-the-log.md)
- [Changes that name their metrics](changes-by-metric.md)
- [Half a write in summaries](half-a-write.md)
- [A late host costs its shard](a-late-host-costs-its-shard.md)
- [A large plan keeps one sum of a shard's punctual hosts](a-cohort-of-punctual-hosts.md)
- [An aggregator that has lost only some of its links](partial-cuts.md)
- [Slow is not silent](slow-is-not-silent.md)
- [Choosing a holder](choosing-a-holder.md)
- [Moving copies without a new generation](moving-copies.md)
- [Which sources are behind](sources-behind.md)
- [Backlogs come from headers](backlogs-from-headers.md)
- [Sources that fall silent](silent-sources.md)
- [Old graphs, when nothing fresh can be had](old-graphs.md)
- [The newest true answer, at once (5.11, 21.1, 25.2)](dated-answers.md)
- [After an outage, the newest pane comes first (25.1, 5.11)](newest-pane-first.md)
- [The census names suspects, and the store decides (3.13, 25.3)](the-census-names-suspects.md)
- [A lost host is read a few times, and no round waits for that (30.4)](a-lost-host-is-read-a-few-times.md)
- [Catching up on agents that are short of cores](catching-up-on-starved-agents.md)

## The store

- [Fencing a log in a bucket](object-log.md)
- [Judging conflicts once, at a log's owner](judging-once.md)
- [Finding a log's owner](finding-a-logs-owner.md)
- [A refused port halves the wait for a takeover](a-refused-port-halves-the-wait.md)
- [The tail of a log in memory](the-tail-in-memory.md)
- [Blocks in a bucket](blocks-in-a-bucket.md)
- [What the store assumes of S3](s3-client.md)
- [Sending values alone](values-alone.md)
- [Room for a log](room-for-a-log.md)
- [What a full raw node refuses](limits-of-a-log.md)
- [Lost objects of a log of samples](damage-to-a-log-of-samples.md)
- [Backing up and restoring logs in a bucket](backups-of-the-log-store.md)
- [A restore has one gap, and every gap reaches back without end](one-warning-for-a-restore.md)
- [The catalog as a log in the store](catalog-in-the-log.md)
- [Importing history](importing-history.md)
- [Upgrades take one stop](upgrades-by-one-stop.md)
- [The upgrade to the log store](upgrade-to-the-log-store.md)
- [Ended sources kept new hosts out (24.1, 1.17)](ended-sources.md)
- [Only an agent's word, or an admin's, ends a doubt about lost samples (2.5, 21.4, 21.17, 22.1, 22.2)](only-a-word-ends-a-doubt.md)
- [Backing off at SlowDown, and spreading the sweeps](slow-down-and-sweeps.md)
- [What no store can know (1.19, the rest of 2.5, the rest of 17.7)](what-no-store-can-know.md)
- [Whose word ends a doubt, and what the witnesses of a loss know (28.1, 29.4, the rest of 2.5)](who-may-end-a-doubt.md)
- [A vote on a sample's time (17.7, 29.2)](a-vote-on-a-samples-time.md)
- [A folder gets a store only at an explicit first start (1.19)](an-explicit-first-start.md)
- [A cleared gap stands for the losses before it](a-cleared-gap-stands-for-earlier-losses.md)

## Agents and HA pairs

- [The agent as a cache of the log](agent-as-a-cache.md)
- [An agent's samples: hourly segments with digests](sample-store.md)
- [Past two days an agent keeps only what the plans read](agent-retention.md)
- [Rows and sheets: what a host costs its agent](rows-and-sheets.md)
- [Evaluating panes: kernels at the leaves, Prometheus above them](evaluating-panes.md)
- [Sliding windows: a step's cost and the window's length](sliding-windows.md)
- [What an agent owes its own scrapes](scrapes-on-disk.md)
- [Series with no source label share one source](no-source-label.md)
- [OTLP at agents, and Remote Read on engines](otlp-and-remote-read.md)
- [Every replica of an HA pair is stored, and a read chooses](ha-pairs-merged-when-read.md)
- [A pair's write touches earlier panes only if it changes who led](ha-pairs-touched-the-past.md)
- [What a header may leave out](a-pairs-header.md)
- [Slow pairs, labels that are gone, and holes beside a healthy replica](slow-pairs-and-holes.md)
- [Choosing by series for slow HA pairs: built, and not taken](slow-pairs-by-series.md)
- [HA pairs: the owner grades rounds that came in part, and only counters are held](pairs-grade-short-rounds.md)
- [HA pairs: the owner records what an election cannot see](pairs-record-what-elections-miss.md)
- [HA pairs: a new owner recalls its grades, and a series' edges follow its scrape](pairs-takeovers-and-edges.md)
- [HA pairs: a series that shows no true interval is graded by the other replica's](pairs-borrow-the-interval.md)
- [Discovering pods](discovering-pods.md)
- [The agents' chart, and an image without Docker](the-agents-chart.md)
- [HA pairs: replicas that are both short, holes of slow targets, and recorded counters](pairs-crossed-and-slow-faults.md)
- [Agents only dial out](agents-only-dial-out.md)
- [Fewer calls: one for all classes, and none for an agent's aggregators](one-call-for-all-classes.md)
- [The memory of aggregators and raw nodes](room-for-garbage.md)
- [What a host still costs, and what stands in the way](what-a-host-still-costs.md)
- [HA pairs: a changing label follows its group's rounds at any interval (29.3)](pairs-labels-at-any-interval.md)
- [HA pairs: two short replicas lose no round, and a replica that is behind still counts (29.3)](pairs-both-short-and-behind.md)

## Summaries and their bounds

- [Finding a query's summaries](fragment-matching.md)
- [Quantile sketches: sparse exponential buckets that never lose resolution](sketch.md)
- [Bounding a long increase from panes that look back 22 minutes](increase-bound.md)
- [Carrying error bounds through a query](bounds-above-leaves.md)
- [Top-k over more groups than an engine can keep](heavy-hitters.md)
- [One form for native histograms](native-histograms.md)
- [Sums on a tie](sums-on-a-tie.md)
- [Operands with times of their own](subqueries-and-at.md)
- [quantile_over_time_by inside the Prometheus engine](pooled-quantile-from-raw.md)
- [A matcher that changes nothing](a-matcher-that-changes-nothing.md)
- [Drop-downs from summaries](drop-downs.md)

## Moving, storing and serving panes

- [Panes are columns over a shared dictionary](column-layout.md)
- [Kernels above the leaves](column-kernels.md)
- [Sparse tiles on disk](sparse-tiles.md)
- [Splitting a summary](partitions.md)
- [Serving 250,000 groups](serving-the-cascade.md)
- [Merging in the region](merging-in-the-region.md)
- [Sending what differs](patches.md)
- [What a cell costs on its way to an engine](cheaper-cells.md)
- [Keeping results as finished JSON, and forwarding whole queries](rendered-parts.md)
- [Wide graphs between machines](wide-graphs.md)
- [Rounding only for drawing](rounding-only-for-drawing.md)
- [A new plan's history comes in swaths](history-in-swaths.md)
- [Shards stay where they are under a rollout's load](shards-stay-under-load.md)
- [Every aggregator merges history, and every engine receives it](every-aggregator-merges-history.md)
- [A rollout beside late hosts](a-rollout-beside-late-hosts.md)
- [Confirming agents' copies beside the calls](confirming-beside-the-calls.md)
- [A shard keeps each evaluation of history, and paces them](a-shard-keeps-each-evaluation.md)
- [The calls of a round](calls-of-a-round.md)
- [A restart keeps whatever could be served at the last checkpoint](a-restart-keeps-its-checkpoint.md)
- [An agent's day at half the cost](an-agents-day-at-half-the-cost.md)
- [A merge of history fails by the shard, and waits for room](fail-by-the-shard.md)
- [A merge of history reads the code, and makes no panes](merges-read-the-code.md)
- [Shards evaluate a pass ahead of its merges](shards-build-ahead.md)
- [An agent that is left far behind at history is raced](stragglers-are-raced.md)

## Planning

- [Searching for a plan](plan-search.md)
- [Planning what Grafana sends](what-grafana-sends.md)
- [Planning for sizes that nobody knows](unknown-sizes.md)
- [Measuring what a merged pane will weigh](measured-cells.md)
- [Caps on real bytes, with shared room](shared-room.md)
- [One noisy service](holes.md)
- [Budgets beyond memory, and choosing partitions](budgets-beyond-memory.md)
- [Storing a summary, or asking its agents](storing-or-asking.md)
- [Coarse steps first](coarse-steps-first.md)
- [One summary for each resolution](one-summary-for-each-resolution.md)
- [Planning for 500 teams](planning-for-many-teams.md)
- [Copies of a dashboard, and installs that build nothing](copies-and-installs.md)
- [Owners, and a small plan beside the large one](small-and-large-plans.md)
- [Summaries follow metrics](summaries-follow-metrics.md)
- [A plan from the release is made again](plans-across-an-upgrade.md)
- [A slow edit is set aside for a fold](slow-edits.md)
- [Small summaries take turns, and are never split on agents](small-summaries-take-turns.md)
- [What a controller takes for 500 teams](the-controllers-memory.md)
- [Placing by the cost of cells](the-cost-of-cells.md)
- [Plans share a measurement](sharing-measurements.md)

## Queries from raw samples

- [Unplanned queries run on the agents](queries-on-agents.md)
- [Unplanned queries stay on the store](unplanned-queries-stay-on-the-store.md)
- [Queries run on the raw nodes](queries-on-raw-nodes.md)
- [Keeping raw queries in their place](raw-query-limits.md)
- [One snapshot for a query's selectors](one-snapshot.md)
- [The drill-down (24.3)](the-drill-down.md)

## Overload and limits

- [A deadline discards no work](a-deadline-discards-no-work.md)
- [One scheduler in each node](scheduler.md)
- [Pacing history](pacing-history.md)
- [One memory account in each node](memory-account.md)
- [Charging tiles, partitions and the archive](charges-for-tiles-and-partitions.md)
- [No team hurts another](no-team-hurts-another.md)
- [Series past a limit get a 400](series-limits-answer-400.md)
- [Room for a shard's sources](room-for-sources.md)
- [The queries of late summaries yield to live panes (25.1)](fallbacks-yield-to-live-panes.md)
- [Work that can wait has the spare cores (25.1)](spare-cores.md)
- [Stand-ins yield to an agent that is fetching its samples (25.4)](stand-ins-yield-to-fetches.md)
- [Hosts that are gone have forecasts](forecasts-of-gone-hosts.md)

## Rules, security and operation

- [The newest grant is the only one, and revocations spread (bugs 36.3, 36.6, 36.11)](the-newest-grant-is-the-only-one.md)
- [One analysis says what a rule reads and gives](one-analysis-of-a-rule.md)
- [Each time of a rule has its own outcome](each-time-has-its-own-outcome.md)
- [An export keeps its debts (35.1 to 35.6)](an-export-keeps-its-debts.md)
- [Rules run on the engines](rules-on-engines.md)
- [Rulers wait for a round](rulers-wait-for-a-round.md)
- [One outage is one problem](one-outage-one-problem.md)
- [Certificates name a role and an id](identity-not-address.md)
- [One shared connection, and what it hides](secured-links.md)
- [A supervisor reads a pipe](supervising-by-pipe.md)
- [An agent's rights come from its certificate (6.9)](certificates-list-sources.md)
- [Recorded points are stored as drafts](drafts-of-recorded-points.md)
- [When and how recorded points are mended](mending-recorded-points.md)
- [Alerts have one rule for missing data](one-rule-for-missing-data.md)
- [The catalog keeps the versions of rules](versions-of-rules.md)
- [A cut-off engine asks Alertmanager whether another runs the rules (4.11)](vouchers-in-alertmanager.md)
- [Incidents that are found late](incidents-that-are-found-late.md)
- [The console and status in an outage (26.1)](console-in-outages.md)
- [A year of SLOs lives in a second store](a-year-in-a-second-store.md)
- [Adjacent releases roll, from 0.5.0 on](adjacent-releases-roll.md)
- [Hosts enrol themselves, and a key can be revoked](hosts-enrol-themselves.md)
- [What each owner costs](owners-costs.md)
- [Scoped reads are left to prom-label-proxy](reads-through-a-label-proxy.md)
- [A team installs with its own certificate](teams-own-keys.md)

## Ways of testing

- [Making the simulation replay](simulation.md)
- [Moving the simulation onto the log store](simulation-on-the-log-store.md)
- [Faults on real processes](fault-testing.md)
- [One harness for real processes](one-harness.md)
- [Checking every answer while writes are in flight](answer-checker.md)
- [Checking at fleet size](checking-at-fleet-size.md)
- [Telling a leak from an hour's noise](soak.md)
- [Three hours of soak on the log store](soak-on-the-log-store.md)
- [Making the comparison fair, and its figures mean something](comparing-fairly.md)
- [Limits are tried under a memory cap](limits-under-a-cap.md)
- [Input just within a limit](limits-at-the-edge.md)
- [A quick plain run, and CI's cores shared out](test-loop.md)

## Readability

- [A newcomer adds a kind of summary](a-newcomer-adds-a-kind.md)
- [Names that say what they do, and a request in stages](names-and-states.md)
- [What a review's list of deletions came to, and two words](deletions-and-two-words.md)
- [Layers, headers and the tests' folders](layers-and-headers.md)
- [The query package in three parts](query-in-three-parts.md)

## Cases and thresholds that the manual leaves out

- [The fine rules of answers](rules-of-answers.md)
- [The rules of failover and scheduling](rules-of-failover-and-scheduling.md)
- [The fine rules of operation](rules-of-operation.md)
- [The planner's rules of thumb](rules-of-the-planner.md)
- [The fine rules of writes and limits](rules-of-writes-and-limits.md)
