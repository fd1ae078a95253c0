# Measurements and checks

Each entry has the method and the figures of its day. [The manual](../../docs/performance.md) has today's.

## The bugs of 0.5.0

- [Studies of their causes](studies-of-0.5/README.md)
- [Testers of that release, and of its fixes](testers-of-0.5/README.md)
- [A review of the tests that changed since 0.5.0](review-of-tests-since-0.5.md)
- [A second review of the tests that changed since 0.5.0](review-of-the-rollouts-tests.md)

## Targets met and missed

- [The baseline](baseline.md)
- [Targets met and missed before the switch to the log](targets-before-the-switch.md)
- [The log store against its targets](log-store-against-its-targets.md)
- [Targets met and missed in the switch to the log](targets-of-the-switch.md)
- [Targets met and missed: teams, speed and paging](targets-of-teams-speed-and-paging.md)
- [Targets met and missed: release 0.4.0](targets-of-0.4.md)

## Speed and cost

- [The comparison of 0.5.0](comparison-of-0.5.md)
- [The last comparison of 0.4.0](last-comparison.md)
- [Figures of earlier comparisons](figures-of-earlier-comparisons.md)
- [Figures of the features](figures-of-the-features.md)
- [Figures of the parts](figures-of-the-parts.md)
- [What was left in a dashboard's p99](dashboard-p99.md)
- [What an agent costs, bottleneck by bottleneck](agent-cost.md)
- [An agent's two stages and their floors](agent-stages.md)
- [What a rollout costs an aggregator](what-a-rollout-costs-an-aggregator.md)
- [What bringing back split summaries cost](cost-of-split-summaries.md)
- [The speed of unplanned queries, beside VictoriaMetrics](speed-of-unplanned-queries.md)
- [What the fixes of 0.4.0's bugs cost](what-the-fixes-cost.md)
- [A new plan's history, on one machine](history-on-one-machine.md)
- [The processor time of history, on a shard and on an agent](merging-and-evaluating-history.md)
- [The new history, timed against the old](history-timed-in-turn.md)
- [A day's rollout, timed](a-days-rollout-timed.md)
- [The fleet in small: where release 0.5.0's rollout spends its time](the-fleet-in-small.md)

## Fleets

- [Rehearsing the fleet's run](rehearsing-the-fleet-run.md)
- [The whole fleet, with a day of history](fleet-run-of-a-day.md)
- [The whole fleet at 0.5](fleet-run-of-0.5.md)
- [Where the fleet's time goes](where-the-fleets-time-goes.md)
- [Figures of the earlier fleet runs](earlier-fleet-figures.md)
- [The fleet's script, rehearsed for 0.5.0](rehearsing-the-fleets-script.md)
- [Six large failures](large-failures.md)

## Checks of promises

- [Trying restores, ended sources, exports and certificates as a user](trying-restores-as-a-user.md)
- [The new ruler, tried on a bucket with a real Alertmanager](trying-the-ruler-as-a-user.md)
- [Trying to break the log store](store-promises.md)
- [Reading the switch to the log](reading-the-switch.md)
- [Trying to break HA pairs and the new outage rules](breaking-ha-pairs.md)
- [Trying to break the work on teams and speed](breaking-teams-and-speed.md)
- [Breaking the switch](breaking-the-switch.md)
- [Trying to break the last mechanisms](breaking-the-last-mechanisms.md)
- [Old bugs, tried on the log](old-bugs-on-the-log.md)
- [Old cases, run again](old-cases-run-again.md)
- [The known issues, tried again](known-issues-tried-again.md)
- [The history checker on the log store](history-checker-on-the-log.md)
- [The promise check on the log store](promise-check-on-the-log.md)
- [The promises of 0.5.0, and how each was checked](promises-of-0.5.md)
- [A review of the fault tests that changed since 8b12857](changed-fault-tests.md)
- [Review of the tests that moved to the log store](review-of-the-switched-tests.md)
- [A review of the changed tests, and of the arguments that something has no fix](review-of-changed-tests-and-limits.md)
- [Three suspicions of 0.4.1, and the reports that were closed without a fix](suspicions-and-closings-of-0.5.md)
- [A second review of changed tests, and of arguments that something has no fix](second-review-of-tests-and-limits.md)
- [Trying dated answers, pairs, the export, restores, alerts and rollouts as a user](trying-the-last-fixes-as-a-user.md)
- [A third review: flaws of pairs, and changed tests](third-review-of-tests-and-limits.md)
- [Trying Kubernetes, enrolment, teams' keys and other collapses as a user](trying-kubernetes-keys-and-collapses.md)
- [Trying the new history against raw samples](trying-history-in-swaths.md)
- [A fourth review of changed tests and limits](fourth-review-of-tests-and-limits.md)
- [Trying a rolling upgrade, a year of SLOs, the console and fresh seeds of rules](trying-rolling-a-year-and-the-console.md)
- [A second newcomer reads the manual](a-second-newcomer.md)
