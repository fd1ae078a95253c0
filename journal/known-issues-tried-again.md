# The known issues, tried again

Each open bug was run again, and read for a small right fix. The marked tests ran with `TERRACE_TEST_OPEN=1`, once each, on a busy machine.
Where a row names no attempt, none was built.

## Fixed

| Issue | Fix |
|---|---|
| A host counted as both behind and silent | [A report says which silent sources are overdue.](silent-sources.md#behind-or-silent-never-both) |
| Status did not name the ending certificate of an agent that had never written | Such an agent called nobody after its start, and nobody knew its address. It now calls the store every 20 s while its certificate is near its end, and raw nodes report their callers' certificates. Having every empty agent call all the time would load one raw node with a whole new fleet. Writing a record would make agents members again. |

## Still open

| Issue | Does it still show? | What was tried, and why it stays |
|---|---|---|
| An HA pair at intervals of over an hour | Yes: 8 samples for 4, in `TestAPairsDailyScrapeCountsOnce` | [Any bounded reach leaves a longer interval,](slow-pairs-by-series.md#intervals-of-over-an-hour) and a day's would cost every pair. |
| An HA pair with several slow groups | Yes: 5 of 12,000 healthy targets, and 1.3% of series at a death. `TestTheDeathOfASlowLeaderCostsNoRound` is new. | [Three variants of a choice by series](slow-pairs-by-series.md) each had more wrong points than today. |
| 500 teams' plan builds slowly | Not run again for this entry: it takes 1,000 agents. | [It is bound by processor time.](rehearsing-the-fleet-run.md#500-teams-again) It has no marked test, since no count is known that stands for that time. |
| A slow edit holds up other owners | Yes. `TestASlowEditHoldsUpNoOtherOwner` is new. | All edits share one generation of the small plan. [Aborting the slow one, or one for each owner,](small-and-large-plans.md#what-was-weighed-and-not-built) is worse. Sending dear edits to the large plan needs a cost that predicts a build's time. |
| Sizes are guessed | Yes, in both marked tests | [An install cannot know later data,](bug-sizes-are-guessed.md) and [refusing for one slow agent](bug-unmeasured-agent-admits-a-plan.md) would stop all installs. |
| A sample comes hours late | Yes, in `TestALateSampleHasOnlyItsOwnShardsPanesPulledAgain` | An engine keeps only the sum over shards. Keeping each shard's part would multiply what it stores. |
| Late hosts, and a join of partitions | Yes, in `TestManyLateWritesLeaveAJoinOfPartsOnSummaries` | Partitions are pulled apart, so one may have a late write that another lacks. Raw is then the right answer. Pulling them at one cut is a change of protocol. |
| A flood of sources through one agent | Yes. `TestANewHostIsTakenDuringAFloodThroughItsAgent` is new. | A real host's first sample looks like a flood's. |
| A step of huge native histograms cannot be ended | Yes: 38 s under a timeout of 2 | The time is spent inside the Prometheus engine, within one step. [Padding mends only one case.](bug-largest-histograms-outlast-timeout.md) The rest takes a fork of the engine, or a second set of operators. |
| An agent keeps no copy past a quarter of its memory | It is by design, and `TestASourceWithMoreSeriesThanFitIsStoredAndDeclined` asserts it. | The other choices are to refuse the writes, or to pass the ceiling. |
| An engine passed its ceiling by 4 MiB | It was seen once, and not tried again. | Its cause is unknown. |
| An agent's key writes any source | Yes, in `TestAnAgentsKeyWritesNoOtherHost` | Any series may be sent to any agent. A fix needs a list of sources in each certificate, which ends that promise. |
