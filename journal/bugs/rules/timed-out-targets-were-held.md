# Targets whose scrapes timed out were held (11.3)

In 0.5.0, [one rule for missing data](../../decisions/one-rule-for-missing-data.md) replaced how an alert waits. Outages are still counted as below.

**Found by** a model testing the rebuilt ruler.

**How it showed.** Of 60 targets that hung, 18 and 21 had no `up == 0` page after 330 s, and `TerraceDataMissing` fired.

**Cause.** A sample has the time at which its scrape began, so after a timeout of 30 s it arrives that late. A host counted as missing
after 10 s, and the same hosts were in the middle of a scrape at every evaluation.

**Fix.** A series whose last `up` is 0 is due one interval later, which is the longest timeout that Prometheus allows.
Allowing that for every host would delay each outage's page by an interval.

**Test.** `TestTargetsWhoseScrapesTimeOutAreNotMissing`.

**Cost.** A host still looks missing during the first scrape that times out.
