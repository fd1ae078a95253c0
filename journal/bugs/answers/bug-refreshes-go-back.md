# Refreshes went back in time, and a ruler's markers landed late

**Found by** four independent checks: of answers, of clients, of the tiers, and the one that kept a record of requests.

**How it showed.** Through one healthy engine, `evaluated_at` fell by 5 s after a threshold had been within a sketch's bound, by 35 s after one late sample, and by 20 s when the engine's own copy recovered.
vmalert with no delay recorded a flapping rule at the times when it did not hold.

**Cause.** Each request took the newest pane that it could use, and nothing remembered what had been served. Raw has no lag, so any raw answer was ahead of the next one from summaries.
vmalert stamps values with the answer's time and staleness markers with the time asked for, so a marker took the place of the next true point. The history checker compared only pairs of answers from summaries.

**Fix.** `query/floor.go`: an engine remembers the times that it served for each panel, on any path, and evaluates no request before the newest of them that is not after the time asked for.
A ruler's floor is the time asked for. Below the floor, a request waits for a pane that is about to come, and otherwise goes to raw. An engine also stops preferring its own copy while that lacks a pane which it has served from another.

That first broke another promise: just after `terrace wait`, a query that had been raw during an outage stayed raw. So a wait now also stays until the time of the pane after the newest raw answer.

**Not chosen.**

- Raw at the pane's time breaks "raw has no lag".
- Raw until panes catch up never ends under quick refreshes, since each raises the floor. Hence the wait.
- Holding to the floor after a holder has failed. `TestARefreshDoesNotGoBackInTime` caught that: the query went to raw, which a fleet would refuse, while the other copy could serve.
- One time for each panel: a viewer whose clock is ahead would hide the floor of the others.
- Knowing rulers by a planned rule's expression: a panel with the same expression as an alert would be raw at every refresh. vmalert is known by its `step`, which Grafana's client does not send with an instant query.
- Waiting whenever a boundary lies between the floor and the time asked for: while summaries are far behind or undecided, every refresh would wait in vain. A request waits only if the pane that it has decides the answer, and is at most two steps short.

**Checked since.** On a cluster whose aggregator ran for 1.5 s in every 30, refreshes every 2 s went to raw and returned to summaries, and none went back. Nor did any of 5,218 under 44 kills and pauses.

**Panes that are steadily late.** At 20 s a panel returned to summaries within 4 refreshes, but at 30 s it stayed on raw: no pane was ever near enough to wait for.
Raw has no lag, so a return needs waits about as long as the panes are late. Once the panes have passed the floor that first kept a query on raw, which shows that they advance,
its instant requests wait up to 24 s, for 90 s. One wait of up to 45 s was tried first, but a dashboard gives up after 30 s, and raw had an exact answer at once (`TestRefreshesReturnWithoutAWaitThatADashboardGivesUpOn`).
In that test's model, panes that are 40 s late now serve again within 90 s. At 45 s, when they are nearly past `max_lag` anyway, quick refreshes stay raw, and exact: `TestRefreshesReturnToPanesThatAreNearlyPastMaxLag` is marked as expected to fail.
A return would need a longer wait, a raw answer that lags, or a refresh that goes back, and each breaks a promise. `TestRefreshesReturnToSummariesThatAreSteadilyLate` shows the return,
and `TestRefreshesDoNotWaitLongForPanesThatHaveStopped` that an outage causes no such wait.

**Tests.** `TestRefreshesDoNotGoBack`, `TestAGraphKeepsTheStepsThatItHad`, `TestARulerGetsTheTimeThatItAskedFor` and `TestTheEndOfARangeIsWaitedFor` in `internal/execution/query`, and `TestAWaitOutlastsARawAnswer` in `test/simulation`.

**Cost.** After a raw answer, quick refreshes stay raw until the next pane's time, and one then waits about 5 s. With `source=summary`, a request below its floor gets a 503.
A rule whose times are off the grid is evaluated from raw. An engine keeps up to 4 MiB of floors, and forgets them when it restarts.

**Waits that could not help.** A sweep of the model from 20 to 56 s late found waits of 24 s, for 90 s in every 5 minutes, at most delays from 41 to 51 s. None could end well: a pane is due after 5 s and serves for 15,
so past 40 s it is beyond `max_lag` in every step. Noting when that had happened missed 45 and 46 s, where refreshes fell between those moments.
An engine now measures how late a query's panes are, and waits only if this wait or the next can reach one. The test that was marked to fail asked for a return at 45 s, which `max_lag` forbids.
`TestRefreshesWaitOnlyForPanesThatTheyCanReturnTo` replaces it.
