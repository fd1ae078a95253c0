# A memo of coarse panes served the live ones

**Found by** the developers of a later change, as an answer of 931 for 1,662 during a rollout.

**How it showed.** Just after an install, a sum over a window of more than an hour left out the series that had ended, at steps between whole minutes. The answer said `summary` and error 0.

**Cause.** A new generation is asked for its last whole minutes and for its live panes at about the same time. A memo holds the panes of ended series only at the grid times that it was
made for, but its name had only the summary, the part, the leaf and the sources. So one made for whole minutes served the steps between, where it had nothing.

**Fix.** The grid is part of the memo's name. The evaluator's other cache, that of a round's light panes, already passes over coarse calls.

**Test.** `TestAMemoOfCoarsePanesDoesNotServeThoseBetween` in `internal/execution/evaluate`. Without the fix, the pane at a quarter minute lacks the series.

**Cost.** During a rollout a long window may have two memos, within the same cap. Panes that were built wrongly stay so until `terrace plan install --rebuild`, or until they expire.
