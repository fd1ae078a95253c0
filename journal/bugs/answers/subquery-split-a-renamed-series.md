# A subquery split a renamed series (3.11)

**Found by** a model testing answers. `delta(({__name__=~"old|new"} / 1024)[5m:1m])` gave 0 for -1,000.

**Cause.** Prometheus joins series whose labels are equal once their names are gone. The evaluator held each apart, so the subquery's function saw two.

**Fix.** `joinRenamed` joins a leaf's series before the rest is evaluated. Two with a value at one time stay apart, and fail as before.

**Tests,** seen to fail without the fix: `TestASubqueryJoinsASeriesThatWasRenamed`.
