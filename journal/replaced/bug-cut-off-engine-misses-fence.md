**Replaced.** This entry is about a mechanism that is gone. Its subject: markers, claims and direct writes.

# An engine that was cut off from the controllers served fenced summaries

**Found by** the independent check that keeps a record of requests.

**How it showed.** One engine could reach everything but the controllers. History of 600 hosts was then loaded straight into the store. After 330 s that engine still gave `count(m)` as 1 for 601,
from summaries, with error 0 and a current `as_of`. With 400 hosts it was right.

**Cause.** Over 500 direct sources are not taken in. The times that they touch are fenced off in the catalog. A node without a controller finds out that its catalog is old by the markers of enrolments,
and a fence left only the marker of a decision, which nothing but `terrace wait` reads. A lowered retention, and strays on Cortex that were not yet counted, took the same path.

**Fix.** Any commit that lets summaries serve less moves the catalog's position, as an enrolment does. The store's list of direct writes is emptied only once that is marked.

**Not chosen.** Reading the markers of decisions too: an install or a drain would then end the summaries of a cut-off engine, which are still right.

**Test.** `TestANodeThatHasMissedAFenceCanTell` in `internal/role/controller`.

**Cost.** An engine that is cut off from the controllers also goes to raw when the retention has moved on, about twice a day.
