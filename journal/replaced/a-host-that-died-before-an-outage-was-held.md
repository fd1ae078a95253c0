# A host that died just before an outage got no page (11.5)

Replaced in 0.5.0 by [one rule for missing data](../decisions/one-rule-for-missing-data.md).

**Found by** a model testing the rebuilt ruler.

**How it showed.** A host died 3 minutes before 20 of 100 were retired. Only `TerraceDataMissing` paged.

**Cause.** An outage was bounded only by its last stop.

**Fix.** An engine keeps the last time at which it counted each region whole. A host that was overdue by an interval and 30 s then
is not part of the outage.

**Test.** `TestAHostThatDiesBeforeAnOutageIsNotPartOfIt`.

**Cost.** An engine that starts during the outage has no such time, and holds the host as before.
