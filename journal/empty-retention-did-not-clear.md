# An empty `--retention=` did not clear the setting

**Found by** the independent check of the operator's tools.

**How it showed.** `terrace up --retention=` failed with "is not a duration", though the manual says that an empty value clears any setting.

**Cause.** Durations have their own parser, which had no case for the empty text.

**Fix.** It clears a duration that has no default.

**Test.** `TestOnlyWhatIsGivenAnewChangesASetting`.

**Cost.** None.
