# The operator's tools and the connectors, at 5524e0d2

Each find was shown on the unchanged programs, with documented settings. A script exits 1 if its bug shows, and 0 with `control`.
They share `harness.py`. Paths are under `internal/`.

| # | Class | Find | Promise | Showed | Control passed |
|---|---|---|---|---|---|
| 1 | LOSS | An upgrade from 0.3.0 drops a whole block after an I/O error, and says that it is done | O6, O7, B1 | 2 of 2 | 1 of 1 |
| 2 | LOSS | An import skips a write-ahead log or a block that it cannot look at, and exits 0 | O4 | link 2 of 2, EIO 2 of 2 | 2 of 2 |
| 3 | WRONG | After a restore, a slow pair's round counts twice for good | H7, S4 | 2 of 2 | 2 of 2 |
| 4 | DOWN | An import into a stopped store exits 0, and the log never opens again | O4, W7 | 2 of 2 | 1 of 1 |
| 5 | DOWN | On a bucket at its quota a restart ends reads, and retention can free nothing | S1, S2, O8 | 2 of 2 | 1 of 1 |
| 6 | UNTRUE | A backup of a store that has lost its newest segments says that it has every write | O1 | 2 of 2 | 1 of 1 |
| 7 | TRAP | The new binary's backup of a 0.4.1 store cannot take the cluster back | O13 | 2 of 2 | 1 of 1 |

## 1. `upgrade-drops-a-block-that-it-cannot-stat.py`

- **Trigger:** the disk answers EIO to the `stat` of one block's folder during `terrace upgrade` (injected by strace). The block is whole. Blocks made by promtool stand for the old release's own, and that release served them.
- **Expected** 721 samples, or a refusal. **Got** "The upgrade is done", 613 samples, and no warning. The manual then has the operator delete `tsdb`.
- **Cause:** `isDir` and `exists` in `storage/blockimport/find.go` take any error for "not there", so `blocksIn` leaves the block out. `checkWhole` (`storage/upgrade/pulses.go`) looks only at the newest and oldest times.
  `isFolder` and `exists` in `storage/upgrade/find.go` have the same form.

## 2. `import-skips-what-it-cannot-stat.py`, also with `eio`

- **Trigger, with no fault:** a real Prometheus has its `wal` behind a symbolic link, and the folder is imported where that leads nowhere, as after `cp -a`.
  With `eio`, the disk or the mount of a bucket fails one block's `stat`.
- **Expected** 590 samples, an error, or a line that names what is skipped. **Got** exit 0, no such line, and about 270 samples (470 with `eio`).
- **Cause:** that of 1. `Plan.search` takes the folder for one without logs, and passes over each entry that `isDir` fails on.
  `fuzz-io-errors.py` failed each kind of call on each path, and found only these: `stat` of a block, and of `wal`.

## 3. `restore-doubles-a-slow-pairs-round.py`

- **Trigger:** a pair scrapes every two hours, each replica through its own agent. A restore loses the leader's last round. The leader's agent returns 40 s later, and the follower's round comes in between.
- **Expected** 9 rounds. **Got** 10 after `clear-gap`, with no warning. This is the first lead of the earlier operator/FINDS.md. 33.13 has only a change of replica, with no wrong count.
- **Cause:** `slowGrades` (`storage/samplelog/standbys.go`) judges the fresh round against a store with a hole, and grades it `serving`. The resend brings the leader's own `serving`,
  and `addGrades` (`pairs.go`) judges no mending write. Only pairs that are slower than hourly have these grades.

## 4. `stopped-import-closes-the-store.py`

- **Trigger, plain use:** `terrace import --store` of 900,000 past pods, for a raw node of 256 MiB. Through `--url` the same import is refused.
- **Got** exit 0. The raw node then logs "the sources of the log's history do not fit; raise --max-memory", and every write and read gets 503. An import cannot be undone, so it takes more memory or a restore.
  docs/reference/limits.md promises the count only for `--url`, but nothing warns of this.
- **Cause:** `Stopped.Target` (`storage/blockimport/stopped.go`) gives no `Room`, and its resources have no bound. `admitLoading` (`storage/samplelog/resources.go`) then refuses the log.

## 5. `full-bucket-ends-reads-at-a-restart.py`

- **Trigger:** a real MinIO's bucket is at its quota (set to one byte). Writes rightly get 503, and reads go on. One of two raw nodes is stopped and started.
- **Got** 503 for every read from the store for the 45 s watched. `terrace store retention`, the runbook's remedy for a full folder, fails with the quota's error. The manual says nothing of a full bucket.
  This is a lead of bucket/FINDS.md. It may be a limit, since a takeover needs a claim.
- **Cause:** a claim and a manifest are writes, and `bucket.WithReserve` means something only to a `Folder`. `SetRetention` (`storage/samplelog/compact.go`) writes a manifest before it deletes.

## 6. `backup-hides-lost-segments.py`

- **Trigger:** the raw node is down, and its log's last three segments are gone. The note of the log's end shows them.
- **Got** exit 0, "with every write acknowledged before" now, and 7 of 10 samples. A restore has its gap all the same, so the harm is a nightly job that hides the damage.
- **Cause:** `queueLog` (`storage/objectlog/backup.go`) does not call `checkEnd`. This is a lead of bucket/FINDS.md.

## 7. `new-backup-closes-the-way-back.py`

- **Trigger:** step 1 of the upgrade from 0.4, "make a backup", is taken with the new binary. The manual does not say which to use.
- **Got** exit 0. After the upgrade, 0.4.1 can neither restore that backup nor open what the new release restores from it: "format version 3 is unknown". This is a lead of the earlier operator/FINDS.md.
- **Cause:** `magic.version` (`storage/objectlog/envelope.go`) writes version 3 for the backup's mark and a restore's manifests, whatever the store had.

## Held

The soaks and fuzzers take arguments, and have no `control`. A power cut here shuts an ext4 in a loop device down with no flush, so it needs root.

- **Power cuts of a whole cluster under load** (`soak-power.py`): 98 cuts in three runs, five of each during the resend after a restore. None of 184,000 acknowledged samples was lost, and summaries equalled the store.
  Two runs had hidden short timers, and one of those ext4's weakest settings. ext4 commits all names at any sync, so a missing sync of a directory would seldom show.
- **Power cuts during and just after commands** (`fuzz-power-tools.py`): 20 rounds of first starts, upgrades from all five earlier releases, import, retention, backup and restore. Each rerun finished, and every count was right.
- **Waiting scrapes** over 28 power cuts: none that was over 2.2 s old was lost.
- **Uploads in parts under faults, and a larger restore** (`soak-large.py`): 48 million samples, on raw nodes of 1 GiB and 256 MiB. Parts and completions failed, came late, lost their replies or got a false 200.
  The raw node was killed twice in the resend. Every series' count and sum was right, also in a drill. The raw node's anonymous memory peaked at 890 and 207 MiB. The store had under 400 MiB, so it was not truly large.
- **Lost and damaged objects** (`fuzz-damage.py`, hidden timers): 28 seeds, some with a backup and a restore of the damage. No answer lacked a sample unwarned, and all came back.
- **Imports racing senders** for the same times, under kills and pauses (`soak-imports.py`): three runs, one on MinIO. The first value always stayed, and about 40 backups of the running store each had all earlier writes.
- **I/O errors** on each path that backup and restore read (`fuzz-io-errors.py`) gave an error or the whole result. So did those of an upgrade with no blocks.
- **Remote Read** by a real Prometheus, from engines and raw nodes, and imports of its folder, with floats and six kinds of histogram: equal to it, but for `changes` and quantiles and fractions in the zero bucket.
  A pair's 11.5 million samples streamed rightly from a raw node of 256 MiB. Of four such reads at once, two or three broke off with an error.
- **Odd labels and replica names:** 70 kinds got 204 or 400, and those stored outlasted kills and a restore.
- **Pairs** at intervals of a minute to 2 hours were unchanged by a restore with no writes meanwhile. Imported pairs at 5 minutes to a day counted once.
- **A resend of 8,000 ended pods** to a raw node of 256 MiB kept no new host out.

## Leads

- An import drops a histogram's side that was written with only empty buckets (`admit` calls `Normalize`, and writes call `Admit`). Quantiles in the zero bucket then differ from those of the same samples when sent, and from Prometheus's. Seen in 2 of 2 runs, with no script.
- Where a slow pair's import from Mimir meets its live samples, 2 of 36 targets had a gap of 1.7 intervals. Seen once.
- By reading: resent sources take their room unpacked for 70 s or more. Far more than 8,000, or wider ones, may give a new host a 400.
- By reading: `terrace restore`, `upgrade` or `import --store` as root leaves files that the units' user `terrace` cannot read. The manual does not say as whom to run them.
- By reading: `terrace revoke` and `terrace certs` do not sync the copies in each machine's folder (`replace` in platform/certs/authority.go).
- Not run: OTLP and Remote Write 2.0 (only read), real senders, scraping beyond power cuts, an upgrade from Cortex, XFS, and a store of many GiB.
