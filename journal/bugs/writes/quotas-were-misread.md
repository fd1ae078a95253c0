# A blank quota was 0, and `250.000` was 250 (7.7)

**Found by** a model testing hand-written files. The command exited 0, and the team's new series got 400.

**Cause.** The YAML library cuts fractions, reads a leading 0 as octal, and makes a blank 0.

**Fix.** The limits file takes only whole decimal numbers, and refuses a blank one by its line. It also refuses an empty file, and a `team_label`
with spaces around it or curly quotes. A fleet's ports, `labels` and `store.logs` take only whole numbers too. `1.5e6` is still taken.
Refusals now name no-break spaces, UTF-16, and a list in the wrong place (7.9).

**Tests.** `TestALimitIsReadAsMeantOrRefused` and `TestAFleetsAmbiguousValuesAreRefusedByLine`. Both failed before.
