# Alerts did not wait for slow series, or for names that a rule records (32.10)

**Found by** a model testing rules. A model that reviewed the ruler added `histogram_quantiles`.

**How it showed.** One sample was late, within the patience. A firing alert was resolved and paged again, and one on absence paged falsely.

**Cause.** A selector was not read for holes if any rule might write its metric. The read went back 7 minutes, so it had one sample of a slow series, or none, and assumed an interval of a minute.
The label that `histogram_quantiles` adds passed for one of its input.

**Fix.** Every selector is read, through a view that has only senders' series. That replaces two ways of telling recorded series from others.
Series with under two samples are read again from twice the rule's window back, two hours at most.

**A wrong guess.** To read again only the series that had one sample misses those with none, as at an interval of 20 minutes. A rule whose window is over 5 minutes first lists the series of that window.

**Tests.** `TestAnAlertWaitsForASenderOfANameThatARuleRecords`, `TestAnAlertWaitsForASlowSeries`, `TestAnAlertWaitsForTheInputsOfAnyFunction`.

**Cost.** When an alert would change: one more read for each recorded selector, and one listing for each selector of a rule with a long window.
Past 1,000 slow series, or an interval of an hour, a minute is still assumed. A new tester showed a false page with 1,100.
