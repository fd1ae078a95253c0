# The export's debts (35.1 to 35.6), and lookups (31.19, 31.20)

Finds 1 to 6 were made on main as of 12:06. "Mend" is b2e47a28, tried at 12:36: see "After the mend". The machine's load was about 360 throughout.

## Finds

1. **Sound series starve beside refused ones** (`export-starves-sound-series-beside-churning-refused-ones.py`). Promise: "Other series go on".
   Cortex is at its series limit, and each scrape has new series. After 60 s the 200 sound series stop: Cortex has 1,200 of 8,200 samples after 10 minutes, with `terrace_export_waiting` 0.
   2 of 2; control 0 of 1; **0.5.0 does not have it** (8,200 of 8,200). A fixed set of 19,000 refused series does it too (`NEW=1900 ... control`, 1 of 1).
   Cause: sound series of a refused request queue their samples until the search reaches them, and the refused ones use up its budget first.
2. **A full book stops every host** (`export-stalls-for-good-when-its-book-is-full.py`). Promise: the same, and "past that it lists hosts".
   One host has 120,000 refused series. Nothing else is sent, so no take witnesses a debt, and none can be merged. No sample arrived in the 12 and 9 minutes watched; "for good" is from reading.
   2 of 2; control (60,000) 0 of 1. With `spread`, all hosts wait 5 minutes at a time. **0.5.0** stalls for 220 s, and then stays current.
3. **After an upgrade, a 202 counts as delivery** (`export-takes-a-202-for-delivery-after-an-upgrade.py`). 35.2 again. Cortex has 4 of 80 scrapes, with no line logged.
   2 of 2; control 0 of 1. Cause: 0.5.0's files have no `Confirms`. 0.5.0 has it, as 35.2.
4. **Debts of the unelected replica are struck where the elected one has nothing** (`export-forgets-what-only-the-unelected-replica-has.py`). Promise: issue 90's invariant, and "Debts end unpaid only by ... Each is logged".
   Three gaps of 105 s in a backlog: 79 of 100 scrapes. `unreachable`, where a writes only `up`=0 for 20 minutes: 20 of 100. No debt, no log. 2 of 2 each; control 0 of 1. **0.5.0 has it** (gaps: 79 of 100).
   Cause: `takenOfTheOther` counts any sample of the host within 2 minutes. Cortex fed directly would also drop the second case, but the invariant says that it stays owed.
5. **A second kill repeats all that was paid since the first** (`export-repeats-paid-debts-after-a-second-kill.py`). Promise: Repeats. 45,800 and 51,000 doubles at VictoriaMetrics, where 4,000 are allowed.
   2 of 2; control 0 of 1. Cause: `replay` sets `incomplete`, and `awaitDebts` pays before the first save. The journal is new; not run on 0.5.0.
6. **An ordinary user cannot import a Prometheus volume that has root's lost+found** (`import-refuses-...py`). 2 of 2; control 0 of 1; **0.5.0 imports it.** Cause: `blocksIn` stats `lost+found/meta.json`.

## What held

- `soak.py` (12 minutes, seed 1, before the mend): **no differences.** 136,037 samples each at Prometheus, Cortex and the second Terrace; 33,640 once each at VictoriaMetrics; 34,895 with `--match`.
- The nine scripts of 35.1 to 35.6 that have no successor, the four successors, and an earlier tester's scripts of 31.19 and 31.20 (also `eio`) all exit 0.
- `fuzz-debts.py`: random 400, 409, 413 and 503, kills, restores, and rolls to 0.5.0 and back, against all four receivers. No acknowledged sample was lacking in 7 runs.
  An eighth lacked 5 after my writer gave up on a 503, so one write was never acknowledged; I gave it more patience. Cortex showed 11 repeats in a run with kills and rolls, which the manual allows.
- `zoo.py`: odd labels, stale marks, histograms, 2,500 long names and recorded points all come back as debts, also from 0.5.0's held file.
- `import-refuses-... survey`: dangling links and closed modes on logs, blocks, chunks and indexes all fail, or name what they skip, but for the lead below.

## Changed tests

- **The four scripts are rightly replaced.** They have the same scenes and the same counts. They add only the accepted prices: 5 minutes' wait, or the operator's order. No Go test runs them, as far as a grep shows.
- **delivery, export, match, recorded:** as strict. The waiver in `TestABacklogLosesOnlyWhatIsTooOld` is an accepted price.
- **The two tests of refusals_test.go, and those of probes, streaks and the scout:** rightly replaced.
- **Weaker:** `TestAnOutageOfAnOrderedReceiverCostsNoSoundSample` did not demand giving up. It had lasting bad samples *together with* an outage that began and ended at any request, at an ordered receiver.
  Its successors have each alone. `TestNoSampleIsForgotten...` has both, but ends with a receiver that takes any order. Add that case.
- **Looser, as documented:** `TestALastingRefusal...` waits 31 minutes where it waited 1, and is now a long test.
- **Blind spots in new tests:** `hasOfTheOther` uses the product's own `maxRound`, so it cannot see find 4's gaps. `TestAFullBookLosesNothing` fills the book slowly beside a witness, so it cannot see find 2.

## Leads

- "15 s at most" behind an import: the live sample came after 16 s and 34 s. By reading, 15 + 5 + 15 s is possible when an import spans two backlogs.
- 0.5.0 refuses to start on debts, as meant, but says "delete the cursors", which deletes `owed-v1`. The task's page does not tell how to go back.
- A block's `tombstones` as a dangling link passes a dry run, so deleted data would be imported.
- In a backlog, each newly refused series costs another 5 minutes' wait for each 30 minutes of samples (reading only).
- After the mend, an outage of a fresh export with over 100,000 series merges all as unproven, and so loses their order (reading only).

## After the mend (e6c44752)

- Finds 1 (both forms), 2, 3, 5 and 6 no longer show, one run each. Finds 1 and 2 were watched for only 4 to 5 minutes, with a lag of at most 18 s. Two more fuzz runs (Prometheus with rolls, VictoriaMetrics) lacked nothing. The soak was not rerun.
- **Find 4 still shows** in both forms. Only the manual changed, which rule 6 does not count as a fix.
- **7. New sound series still starve** (`export-starves-new-sound-series-beside-churning-refused-ones.py`). One metric churns at Cortex's limit per metric. Sound series that begin once the budget is spent,
  such as a new pod's, are unproven, and share requests with the refused ones. Cortex has 200 of 2,600 samples: only the first scrape, which it kept of the refused request.
  2 of 2; control 0 of 1; **0.5.0 delivers 2,600 of 2,600.** They were watched for 195 s, which is less than the 5 minutes' wait. That it lasts is inferred from find 1, which has the same cause.
  A remedy to try: search unproven series metric by metric, and take turns among the metrics.
