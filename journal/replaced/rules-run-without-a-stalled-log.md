# Rules run without the hosts of a stalled log (21.3, open)

Replaced in 0.5.0 by [one rule for missing data](../decisions/one-rule-for-missing-data.md).

**Found by** a model reviewing the guarantees. It is the rest of [17.4](../bugs/rules/rules-ran-over-a-store-that-took-no-writes.md).

**How it shows.** On real processes, a bucket answered 503 to the writes of 1 log in 16 for 2 minutes. Of 20 hosts that kept sending, 3 paged as quiet. `TerraceRawStoreDown` did not fire.

**Cause.** `stallWatch` counts a stall only while no log advances. The log's hosts are too few for an outage of their region, so nothing holds their alerts.

**Fix.** None. The first fix of 17.4 took one stalled log for a store that is down, which stopped the pages of all hosts. Holding only that log's hosts was not tried.

**Test.** `stalled-log-pages-for-its-hosts.py`, now in test/faults/paging/testdata, showed it in 2 of 2 runs. Its control had no page.

**A lead.** In the simulation, the writes of 1 log in 3 hung, and did not fail. The alert then fired. In 2 of 3 runs it was resolved while they still hung. That was not traced.
