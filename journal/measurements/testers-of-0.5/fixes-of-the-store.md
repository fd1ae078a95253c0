# Finds in the store's fixes

Unchanged binaries as separate processes. The finds are of f5683c94, on a folder. Mends were retried once each on 52822856.
The scripts need TERRACE, RELEASE6, PROMTOOL and MINIO. For 0.5.0, set TERRACE=$RELEASE6.

## Open

### 1. Regression of 31.24: a backlog admits more hosts than fit, and others are then kept out (W11)

`backlog-admits-more-hosts-than-fit.py`: **3 runs of 3. The control and 0.5.0 pass, once each.** Not rerun after f5683c94; I saw no mend.

9,000 hosts begin with one sample that is 2 hours old, on a raw node of 256 MiB, and are all admitted. Live, their sender needs 220 s a scrape, and falls behind for as long as watched (380 s).
Every new host of another, small agent gets 503, and after 5 minutes a final 400. 0.5.0 refuses the excess, and keeps the rest and the small agent fresh. It takes more hosts than the node is sized for.

**Cause.** Old samples reserve nothing (`transaction.commit`). The sources are then known, so `checkReturn` lets them take twice the room, including the small agents' share.

### 2. Regression of 31.4: a sound agent must be given up after two restores (S12, S4)

`fuzz-sound-agents.py 13`: **1 run of 4 on f5683c94, 3 of 3 on 6e565540, 1 of 1 on 52822856. 0.5.0 (`13 old`) passes, 3 of 3.** It has no control of its own.

Four logs, and all nodes new. After a restore without the old store, the agent is restarted cleanly in the open gap, and 10 s later the store is so restored again. The other agent is then killed and started.
Log 1 says that the agent "can only be given up", so the gap is not mended. No sample is lost. **The cause was not found.** Look at `mayHide` in `roster.hasGoneBack`, and at whether a recall ends in an open gap.

## Mended since

| Script | How it showed | Cause | Runs | 0.5.0 |
|---|---|---|---|---|
| 3. `clear-gap-counts-no-resent-sample-against-the-retention.py` (31.13) | **Loss.** clear-gap asked nothing, and the next cut deleted 375 of 1,392 samples. | Only blocks counted. | 2 of 2; control passes | has it |
| 4. `import-doubles-an-overlap-that-begins-within-a-block.py` (31.14, O4) | A sum of 105 became 210. | Only a block's first 60 samples were probed. | 2 of 2; control passes | has it |
| 5. `full-agent-that-restarted-must-be-given-up.py` (31.4, S4, S12) | All samples came back, but queries got 503 until a give-up. | A recall with no room never set Checked. | 2 of 2; control passes | passes |
| 6. `agent-upgraded-at-a-restore-must-be-given-up.py`, also `raw-only`, and fuzz seed 11 (31.4) | The same, for any agent that had restarted under or against 0.5.0. | `mayHide` counted those absences. | 2 of 2, 1 and 1; control passes | passes |
| 7. `stopped-import-after-a-restore-never-succeeds.py` (31.10, O4) | Each rerun failed, asking for 45 s. | Each open began that wait again. | 2 of 2; control passes | passes |

All five pass on 52822856, as do bugs/operator/restore-takes-retention-back.py and the old-disk script of 31.4.

## What held

- **Earlier releases' scripts:** 40 of 42 at first. leads/damage-sweep.py was not run. restore-takes-retention-back broke by find 7, and passes on 0.5.0.
  import-of-old-pods-stops-summaries failed once on the loaded machine ("no aggregator can complete shard 0"), and then passed on both builds. I did not prove that load was the cause.
- **31.1, 31.22:** the three bucket-gone-back scripts, and backup-hides-lost-segments. `soak-sound-owners.py`, on MinIO with kills, pauses, imports and backups: no gap, no stop for a bucket gone back, and 2,317 samples kept.
- **31.3:** its script, and `fuzz-interrupted-repair.py` on MinIO: four kills within a repair, and one more that 0.5.0 finished.
- **31.4, 31.9, 31.15:** `fuzz-sound-agents.py`, 15 seeds (4 on MinIO, 3 with a roll): none lost a sample, and two gave finds 2 and 6. With `disks`, 8 seeds: one lost samples, and its gap named the agent.
- **31.5:** its script, and `probe-imports.py`: imports by either release, a rerun, going back, and a pair of 360,000 series on 256 MiB.
- **31.21, 31.24, 30.18:** their scripts. `probe-merged-headers.py`: summaries equal the store after 60,000 missed headers.
- **The README's demo** answers from summaries, also after a restart (`probe-demo.py`).
- **Only read:** 31.6, 31.8, 31.18. Confined certificates were not tried.

## Changed tests

Judged by reading.

- TestAnEmptiedAgentRecallsTheLogsThatItNoLongerWrites rightly replaces its story, and is stricter about samples. It does pin as expected that, after a snapshot, an agent that has sent everything must be given up.
- TestAnImportFailsAtOnceWhereAValueMayBeLost has the same last assertions, but pinned the too wide failure of find 7. I did not judge its form after fed62e05.
- TestAPausedOwnerIsFencedThoughItsSuccessorsClaimIsLost is stricter.
- TestPrometheus's --allow-doubles is right, since it repeats its data on purpose.
- The three plants of logbugs.go are the same bugs on renamed lines.

## Leads

- 31.13: the manual now has imports repeated after clear-gap. By reading, one can then fill a backup's shorter retention with no question.
- 31.18 refuses only an empty mount point, so not one on which 0.5.0 has once started.
