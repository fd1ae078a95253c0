# An alert that fired late is stored as firing for too long (21.26, open)

Replaced in 0.5.0 by [one rule for missing data](../decisions/one-rule-for-missing-data.md).

A model testing the fix in 14b2db59 found it. After a 5 s outage of the store with one dead host, `ALERTS` said firing for about 60 s past a 45 s incident. A rule that read `ALERTS` paged falsely.

**Cause.** Rules that have fallen behind catch up in seconds. A short incident then fired and resolved before Alertmanager told anybody, in 3 of 8 runs.
The fix keeps such an alert firing for as long as it was late. It does so by the times of evaluation, so the stored series has that too.

**Why it stays.** The right fix delays only the resolve that is sent. There was no time to test one, and undoing 14b2db59 would lose pages, which is worse.

**Shown by** late-alert-is-stored-as-firing-too-long.py.
