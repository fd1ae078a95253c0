# The known issues, tried again

Each open bug was run again, and read for a small right fix. The marked tests ran with `TERRACE_TEST_OPEN=1`, once each, on a busy machine.
Where a row names no attempt, none was built.

## Fixed

| Issue | Fix |
|---|---|
| A host counted as both behind and silent | [A report says which silent sources are overdue.](../decisions/silent-sources.md#behind-or-silent-never-both) |
| Status did not name the ending certificate of an agent that had never written | Such an agent called nobody after its start, and nobody knew its address. It now calls the store every 20 s while its certificate is near its end, and raw nodes report their callers' certificates. Having every empty agent call all the time would load one raw node with a whole new fleet. Writing a record would make agents members again. |
| A node of 256 MiB refused the repeat of 400,000 samples for as long as it was tried | Its 20,000 metrics were read from blocks 256 at a time in a map's order, so each read held a page for each metric. They are now sorted. The write takes 45 MiB; its repeat was refused at 66 to 78 MiB after 2 s, and now ends with 53 to 67 in 0.6 s. The test failed 2 of 2 runs before, and passed 5 of 5 after. |
| One series could not be read across blocks with 400 MB of label values, on a node of 256 MiB | A read opened all its blocks at once. It now opens as many as twice the cache would hold, and lets go of each that it has finished. The test passed 5 of 5 runs, with a peak of 209 MiB. |
| Takeovers of minutes on nodes that were not overloaded | [Four causes](../bugs/store/takeovers-that-took-minutes.md) |

## Still open

| Issue | Does it still show? | What was tried, and why it stays |
|---|---|---|
| An HA pair at intervals of over an hour | Yes: 8 samples for 4, in `TestAPairsDailyScrapeCountsOnce` | [Any bounded reach leaves a longer interval,](../decisions/slow-pairs-by-series.md#intervals-of-over-an-hour) and a day's would cost every pair. |
| An HA pair with several slow groups | Yes: 5 of 12,000 healthy targets, and 1.3% of series at a death. `TestTheDeathOfASlowLeaderCostsNoRound` is new. | [Three variants of a choice by series](../decisions/slow-pairs-by-series.md) each had more wrong points than today. |
| 500 teams' plan builds slowly | Not run again for this entry: it takes 1,000 agents. | [It is bound by processor time.](rehearsing-the-fleet-run.md#500-teams-again) It has no marked test, since no count is known that stands for that time. |
| A slow edit holds up other owners | Yes. `TestASlowEditHoldsUpNoOtherOwner` is new. | All edits share one generation of the small plan. [Aborting the slow one, or one for each owner,](../decisions/small-and-large-plans.md#what-was-weighed-and-not-built) is worse. Sending dear edits to the large plan needs a cost that predicts a build's time. |
| Sizes are guessed | Yes, in both marked tests | [An install cannot know later data,](../bugs/plans/bug-sizes-are-guessed.md) and [refusing for one slow agent](../bugs/plans/bug-unmeasured-agent-admits-a-plan.md) would stop all installs. |
| A sample comes hours late | Yes, in `TestALateSampleHasOnlyItsOwnShardsPanesPulledAgain` | An engine keeps only the sum over shards. Keeping each shard's part would multiply what it stores. |
| Late hosts, and a join of partitions | Yes, in `TestManyLateWritesLeaveAJoinOfPartsOnSummaries` | Partitions are pulled apart, so one may have a late write that another lacks. Raw is then the right answer. Pulling them at one cut is a change of protocol. |
| A flood of sources through one agent | Yes. `TestANewHostIsTakenDuringAFloodThroughItsAgent` is new. | A real host's first sample looks like a flood's. |
| A step of huge native histograms cannot be ended | Yes: 38 s under a timeout of 2 | The time is spent inside the Prometheus engine, within one step. [Padding mends only one case.](../bugs/overload/bug-largest-histograms-outlast-timeout.md) The rest takes a fork of the engine, or a second set of operators. |
| An agent keeps no copy past a quarter of its memory | It is by design, and `TestASourceWithMoreSeriesThanFitIsStoredAndDeclined` asserts it. | The other choices are to refuse the writes, or to pass the ceiling. |
| Both copies of a roll-up's piece are lost | Yes, in `TestLosingBothCopiesOfARollUpIsAGap` | Skipping the piece was tried. With a later record, the log still does not open, since that names series which the piece defined. With the piece of a cut it opens, but has no source for the samples in its blocks, takes a second value for one of them, and still contains every position, so that no agent sends anything again. A right fix must rebuild the table of sources from blocks and give up the positions, as a restore does. It should be an admin's order, since [a bucket can call a fresh object absent](../decisions/damage-to-a-log-of-samples.md#blocks). |
| A takeover on overloaded nodes | Not run again at full size | The replay is bound by processor time. |
| A look-up, or a read of thousands of series, across such wide blocks | Yes for the read, with a 503. The look-up was not run. | Each needs all its blocks' label values at once. A fix must read symbols by the page. A repeat also still takes a third more memory than its write. |
| A raw node passed its ceiling by 1 MiB | No: 207 to 221 of 256 MiB in three runs, at loads of about 30 to 100 on 32 cores | Nothing was changed, and the cause is unknown. |
| An engine passed its ceiling by 4 MiB | It was seen once, and not tried again. | Its cause is unknown. |
| An agent's key writes any source | Yes, in `TestAnAgentsKeyWritesNoOtherHost` | Any series may be sent to any agent. A fix needs a list of sources in each certificate, which ends that promise. |
