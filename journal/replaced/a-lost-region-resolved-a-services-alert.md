# A lost region resolved an alert about no one host (11.8)

Replaced in 0.5.0 by [one rule for missing data](../decisions/one-rule-for-missing-data.md).

**Found by** a model testing the rebuilt ruler.

**How it showed.** `sum by (region) (rate(errors_total[1m])) > 18`, at a steady 20, was resolved 15 to 17 s after a cut.

**Cause.** Before an outage was counted, only alerts about one host waited for it.

**Fix.** Before such an alert is resolved, the engine reads `up` of a sample of the hosts. If over a tenth of a region is overdue, it waits.

**Test.** `TestALostRegionResolvesNoAlertAboutAService`.

**Cost.** One read of up to 512 hosts' `up` for each evaluation that would resolve such an alert. With late senders, the resolve comes up to 90 s later.
