# An engine that restarted in a rollout's second pass lost the first (30.7)

**Found by** a model that read 0.5.0 for its limits. The marked test then showed the coarse panes being pulled again.
On real processes, with the aggregator paused, a restarted engine of 0.5.0 could draw none of 20 day graphs that it had just served.

**Cause.** The checkpoint listed a summary's fresh and stale panes, and not its coarse ones. The manifest left out the spans that were blank at the coarse steps.

Stating the invariant showed two more mistakes.

- A pane that was replaced while a checkpoint was being written was in no manifest, since its newest version was unsaved. The second pass replaces coarse panes all the time, and repairs replace fresh ones.
  The store's random test had excused just those panes.
- With coarse spans restored, an engine would have called itself ready before its first round. Whole summaries had that guard, and coarse ones had not needed it.

**Fix.** See [the decision](../../decisions/a-restart-keeps-its-checkpoint.md).

**Tests.** Each was seen to fail without its part of the fix.

| Test | Shows |
|---|---|
| `TestEnginesThatRestartInTheSecondPassKeepTheFirst` | Two restarts pull no older pane, with 14 blank hours of 24. Every value of the day is judged. |
| `TestALateWriteReachesAFirstPassThatWasOnDisk` | A write while the engines are down costs at most five minutes of panes, among samples or in a blank span. |
| `TestAnEngineThatDiesBetweenCheckpointAndManifestKeepsTheFirstPass` | The earlier checkpoint counts, and a repair that only the later one had is made again. |
| `TestARestartKeepsEachMinuteWhoseCoarsePaneIsOnDisk` | A missing pane costs its own minute. Stale coarse panes stay, blank or not. |
| `TestAPaneThatIsReplacedDuringAFlushComesBackAsItWas`, `TestStoreAgreesWithItsTwin` | The second mistake. The twin no longer excuses a pane that was put again. |
| `TestASavedFirstPassIsNotReadyBeforeARound` | The third |

`limits/passing/engine-restarts-between-passes.py`, in test/faults/open/testdata, is the case on real processes. It kept 20 of 20 graphs in three runs of three, and 0.5.0 kept none in three of three.
Each of our runs then started 0.5.0 on that disk, and this release on what 0.5.0 had left, with late writes before each start. All graphs equalled the store's, at both steps.

**Cost.** A few spans for each summary in the checkpoint and the manifest. After a roll back, 0.5.0 pulls the first pass again, as it always did.
