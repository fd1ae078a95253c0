# A reboot paged falsely, and recorded zeros (4.4)

Replaced in 0.5.0 by [one rule for missing data](../decisions/one-rule-for-missing-data.md), and by [mends of recorded points](../decisions/drafts-of-recorded-points.md).

**Found by** a model testing rules.

**How it showed.** After 75 s with the whole cluster down, a steady 20 was recorded as 0 twice, and `NoTraffic` paged.

**Cause.** Rules waited for backlogs only after an outage of the store that the same process had watched.

**Fix.** A start or a pause of the engine is such a break too. The engine learns when rules last ran, from its disk or another engine. It reads from the store
which of a sample of hosts were sending then, and waits until nine tenths of those are current.

| Option | Why not |
|---|---|
| Wait for a census with no large shortfall | It forgets a few silent hosts after 10 minutes, needs aggregators, and counts an old outage, which would stop rules for 2 minutes at every start. |
| Always wait for some time | Every restart would cost points and pages. |

The first version still recorded one zero in `restart-with-the-store-resolves-and-pages.py`. The store had the backlog, but the answer came from summaries that did not.
An evaluation now reflects all writes from before the wait ended.

**Test.** `TestRulesWaitForBacklogsAfterAReboot`.

**Cost.** If over a tenth of the hosts do not come back, rules rest for 2 minutes. Senders with no `up` series are not waited for.
