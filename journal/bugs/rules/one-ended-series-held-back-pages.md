# One ended series held back the pages of healthy hosts (4.2, 4.9, 4.10)

In 0.5.0, [one rule for missing data](../../decisions/one-rule-for-missing-data.md) replaced how an alert waits. Outages are still counted as below.

**Found by** a model testing rules.

**How it showed.** A sender was restarted with one more external label. `TerraceDataMissing` said that 20 of 20 hosts had stopped, and a real page took 266 s.

**Cause.** The hold asked the census, which answers another question: is any series of this host overdue now?

**Fix.** The census only raises the suspicion of an outage. Each host is then judged from the store, at the evaluation's own time.
An `up` series that the host has outlived counts as ended. The first idea, that a host is missing only if all its `up` series are overdue, would
let one job at 2m hide a lost region for two minutes.

The same mistake had other forms:

| What happened | Now |
|---|---|
| Alerts changed in the seconds before ten hosts were overdue. | A page or a resolve waits a little while its own host is overdue. |
| A returning region resolved alerts on recorded metrics. | A held alert stays for 2 minutes after its own host is back. |
| With all aggregators lost, the last census stood. | After 40 s the engine reads a sample of 512 hosts from the store. |
| A host that rules still wrote counted as both live and silent. | It counts once. |
| A host that died hours after an outage was held with it. | One that has sent since the outage is not part of it. |
| A group's `query_offset` was ignored. | Hosts are judged at the evaluation's time. |
| Over 8,192 alerts made the look-up fail. | Each host is listed once, in chunks. |

Reading the store brought a bug of its own. The store may have a backlog that the summaries behind the result lack, so a host looked present and idle.
A rule is now asked again, with all writes so far, before an alert changes for a host that may just have returned.

**Test.** `TestAHostWithOneEndedSeriesIsNotMissing`, `TestALostRegionChangesNoAlert`, `TestARegionThatIsLostWithItsAggregatorsPages`, `TestAHostThatDiesAfterAnOutageIsNotPartOfIt`.
In `one-ended-job-blinds-healthy-hosts.py` the page took 18 s.

**Cost.** An evaluation that pages or resolves for some host reads that host's `up`. If the host's sender is late, the page waits for up to a scrape interval and 30 s.

**Left.** An alert about no one host can still change before the outage is known. Sums are recorded without the lost region (4.15).
