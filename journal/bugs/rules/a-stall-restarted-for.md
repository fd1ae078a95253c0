# A short stall started every `for` again (4.3)

In 0.5.0, [one rule for missing data](../../decisions/one-rule-for-missing-data.md) replaced how an alert waits. Outages are still counted as below.

**Found by** a model testing rules.

**How it showed.** A link stalled for 55 s in each 90. An alert with `for: 90s` never paged, and nor did anything else.

**Cause.** The hold knew only firing alerts. It took a pending one for new, and deleted it from the result.

**Fix.** Missing data puts off a change, and the alert stays as it was. Prometheus's `AlertingRule` fires any alert that it is shown for long enough, and forgets any that
it is not shown, so the ruler now tracks `for` itself. The seeded test beside Prometheus's own group still requires the same samples and alerts.

The store has only an alert's start, from which the next engine infers whether it fires. So a held pending alert stops a second short of its `for`.

**Test.** `TestAStallDoesNotStartForAgain`. In `short-stall-restarts-for.py` both systems had paged after 91 s.

**Cost.** The `activeAt` of an alert that is held past its `for` moves forward.
