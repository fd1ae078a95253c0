# A query's error target was lost once its variable was filled in

**Found by** the independent checks of answers and of clients.

**How it showed.** A panel planned with `error: 0` was read from another query's sketch, 3% off, and its wide graph was rounded. A panel with the default
target of 1% was 7.7% off. The stated bound was true, but it was not the one that had been planned.

**Cause.** A request found its target by its exact text among the planned forms. Forms lack the matchers that hold variables, so no real request of such a panel matched.
`@ end()` was replaced by a time before the look-up. A request with no target takes that of whatever sketch it finds.

**Fix.** `fragment/target.go` takes a request apart into operators, constants and matchers, as it was written. It belongs to a form with the same operators whose matchers it implies.
Constants may differ only if the query has variables or macros. Queries that declare the request come before those that it merely narrows, and the tightest target wins.

**Not chosen.** Keying by the text less all matchers would give `max(x{region="us"})` the target of `max(x{region="eu"})`, and so take a planned query off its own sketch.

**Tests.** `TestARequestKeepsTheTargetOfItsQuery` in `internal/planning/fragment`, and `TestATargetSurvivesTheEndOfTheRange` in `internal/execution/query`.

**Cost.** An ad hoc filter on an exact panel goes to raw where it used to be read from a sketch. The look-up is made once for each binding, and only if some query names a target.
