# A second review of the tests that changed since 0.5.0

A model that had written none of the changes compared 7cd8f19c with 1be75cc4. It read every test, judge, checker, planted bug, script and invariant that lost or changed a line.
Three things are weaker. Nothing changed in `.ci`, `deploy` or docs/guarantees.md.

## Weaker

| What | Why | What would mend it |
|---|---|---|
| `routed-variants.py` (32.30), deleted | Go tests cover its `flaky` and `large` scenes, but the README and the ledger still call the bug open, and no marked test or script shows what is left. | Mark what is left, or close the bug. The ledger still names the script. |
| `restarted-aggregator-cannot-load-its-sources.py` (30.19), deleted | It restarted an aggregator of 192 MiB with 20,000 pods, while its replacement checks the size and contents of one reply for 90, and no run of the script after the fix is recorded. | Run it, record that, and keep it in `passing`. The README and the ledger still call the bug open. |
| Invariant 18 | "A repair calls each agent once" became once for each pane, "unless another and its stand-in both fail", which allows several calls and adds an exception. | Its old tests are unchanged, and the new words are the truer ones. Name the exception among the known issues. |

## The others

| What | Verdict | Why |
|---|---|---|
| The judge in `test/faults/trial`, and its callers in `history` and `soak` | Stricter | Each fault that now excuses an unsure count did so before, and a lone agent's, controller's or aggregator's no longer does. |
| Its test in `loss_test.go`, renamed | Stricter | It has eleven cases for four, and three that the old rule excused must now fail. |
| `test/fleet/check` | As strict | It leaves out more only if `Copies` or `Unknown` is set, which no flag can do and only the new row `fleet` does. |
| The older rows of `test/fleet/compare` | As strict | They have no originals and are checked as before, and a rollout now fails after 30 minutes. |
| `TestAnAgentIsCalledOnceForEachSwath` | As strict | The new call `build` is held back for the same 5 s as the pulls, and the assertions are unchanged. |
| Planted: a merger keeps panes past its floors | As strict | It removes the same comparison of revisions, and was caught. |
| Planted: history leaves with unconfirmed copies | As strict | It still skips the confirmation for history alone, and was caught with seed 1. |
| Planted: retention reaches no pane | As strict | It is the same edit in another file, and was caught with seed 1. |
| The planted bugs that use `gatherChild` | As strict | One variable has another name. |
| `TestEnginesThatRestartInTheSecondPassKeepTheFirst` | Stricter | It is no longer marked, restarts twice, and judges the graphs. |
| `TestAnOldDiskBringsBackNoRetiredGeneration` | Stricter | It is no longer marked, and demands a return to summaries. |
| `handover_test.go` | As strict | A length became a parameter, and old callers keep their ten hours. |
| The ruler's `feeds_test.go` | Stricter | It states the recorded feeds that it used to skip. |
| The ruler's `patience_test.go` | Stricter | Both old cases stay, and a third is added. |
| The ruler's `routed_test.go` | As strict | The new faults are off in old tests, and replies gain a true `Date`. |
| `TestAnEpochWhoseManifestIsLostIsAGap` | As strict | The owner stops first, which ends a race in the scene, and the loss and the assertions are the same. |
| The controller's `assign_test.go` | Stricter | It only gains a test. |
| The aggregator's `race_test.go` and `world_test.go` | As strict | An argument is wrapped, and a new field is off by default. |
| `cachemerge_test.go` and `strand_test.go` in `pull`, `lack_test.go` and `segment_test.go` | As strict | Only names, signatures and one package changed. |
| The agent's `along_test.go` | Stricter | Its last call is now a live one, and must also say that it is quick. |
| `blank_test.go` in `columns` | Stricter | It checks the same again after a crash. |
| `twin_test.go` in `columns` | Stricter | A flushed pane must survive a crash even if it was put again. |
| The benchmarks of `evaluate` | As strict | The rollout's moved to its own file, and the shard's gained a region. |
| `TestTheQuickScriptsStillShowTheirBugs` | Stricter | A failed set-up or another error now fails it. |
| The scripts of 30.4 and 30.5, moved to `passing` | As strict | Only their first line of description changed. No test runs that folder, so they are run by hand. |
| The scripts of 31.23, 32.26, 32.32 and 33.17, deleted | As strict | Each has a Go test of its scene that needs no request to run, and a recorded run after the fix. |
| `late-page-variants.py` (32.31), deleted | As strict | Its failing scene has a Go test with longer outages. Its other scenes had passed, and only a person ran them. |
| Invariants 9 and 15 | Stricter | Each gains a sentence and a test. |
| Invariant 13 | As strict | Only its file moved. |
| `rights.txt` | As strict | It lists one new method, for the callers that may already ask for panes. |

## The check of the row `fleet`

Leaving panes out is confined to that row, and only a call to a simulated copy can cause it. A slow, late or real agent cannot. Still, its "all right" says less than that of other rows.

- A step is left out for the whole answer and the whole run, so the real hosts' part goes unchecked too.
- The system decides which calls are given up, and nothing bounds them. The row passes with `compared=0`. Quote `compared`, `points` and `given_up` beside each timing.
- The rule was widened to failed calls after one pane of 0.5.0 lacked 5 hosts. It is not known that such calls were the cause, so that pane is still unexplained.

## Also looked for

Each of the 106 new tests and fuzz targets at 491bdf2d asserts something, itself or through a function that it calls. Two are marked as expected to fail (31.17 and 32.33).
Every test that docs/design.md names exists. A search of the changed files found no path of a machine, and no word on how the work was organised.

The reviewer ran the tests of `trial` and of the planter, and planted the three bugs above. All else was read, and not run.
The ledger's rows for 30.4 and 30.5 are out of date: both are open there, though their scripts are in `passing`.
