# A pending alert fired over a late break (32.15)

**Found by** the seeded test, whose check was then changed to allow it. A model that read the journal listed it as a bug.

**How it showed.** A late sample showed that an alert's condition had broken during its `for`. It had paged by then.

**Cause.** The step from pending to firing was exempt from the wait, on purpose, so that an alert with a long `for` would not be slowed.

**Fix.** The four exemptions are gone, and so are the test's two allowances. It now requires that Prometheus fired each alert that pages.

**Test.** `TestAPendingAlertDoesNotFireOverALateBreak`.

**Cost.** Beside a late host, an alert on the whole fleet pages up to a patience later, whatever its `for`. [The manual](../../../docs/tasks/alert.md#the-patience) has the times.
An install names those alerts, and `terrace_patience: 0s` avoids the wait.
