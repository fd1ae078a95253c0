# An incident behind a replay did not page

**Found by** seed 730340 of `TestRulesEqualPrometheusOnTheFinalSamples`, which failed in 13 of 48 processes. Two earlier runs of the same 500 seeds had passed it.

**How it showed.** An incident of 160 s got a resolve and no page. It had begun while [earlier ones were replayed](../../decisions/incidents-that-are-found-late.md), and all engines then went down.

**Cause.** Two engines ran the group for a moment as they started. One found the incident's end, queued it behind the replay, and stored the end.
The other, which kept the group, read that end from the store. It resolved the alert, as it would one that has paged.

**Fix.** An alert that waits behind a replay joins the replay when the store ends it, as it does when an evaluation does.

**Tests.** `TestAnIncidentBehindAReplayIsStillSentIfTheStoreEndsIt`, and the seed as `TestAnIncidentBehindAReplayPagesAfterAReboot`, which then passed in 14 of 14 processes.

**Lesson.** A seed fixes the faults, but not the order of two engines within one instant. So one run of 500 seeds shows less than it seems to.
