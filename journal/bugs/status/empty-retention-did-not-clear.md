# An empty `--retention=` did not clear the setting

**Found by** the independent check of the operator's tools.

**How it showed.** `terrace up --retention=` failed with "is not a duration", though the manual says that an empty value clears any setting.

**Cause.** Durations have their own parser, which had no case for the empty text.

**Fix.** It clears a duration that has no default, and a number: `--write-port=` failed in the same way.

A `--retention` under 56 hours was saved before the nodes refused it, so they restarted without end, in the next run too. `terrace up` now refuses it first.

**Test.** `TestOnlyWhatIsGivenAnewChangesASetting`.

**Cost.** None.
