# An engine without rounds named no cut-off region (29.5)

**Symptom.** An engine that started on an empty disk gave raw answers that lacked a cut-off region, with no warning. The values were right.

**Cause.** Regions, and the count of each one's hosts, came only from a round's census. An engine that has none reads the store for the sources that are behind,
but put them all in one region of no hosts. An engine whose rounds had stopped had the same flaw for any outage that began later, and a cut-off region can itself stop the rounds.

**Fix.** The census from the store now takes regions, live hosts and silent ones from the store's table of sources, which is read at most every 15 s.
If the samples cannot be read in time and the engine has never had a round, a host counts as overdue 75 s after its newest sample.

**Test.** `TestAnEngineWithoutRoundsNamesACutOffRegion`, which failed without the fix.

**What is left.** The table does not show that a host has ended its series. So while an engine has no rounds, many hosts that were shut down together bring the warning too.
A request waits half a second for the first table. If a large fleet's takes longer, that request has no warning.
