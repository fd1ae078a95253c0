# A scrape that an outage tore changed alerts (11.16)

Replaced in 0.5.0 by [one rule for missing data](../decisions/one-rule-for-missing-data.md).

**Found by** a model checking a test that failed now and then.

**How it showed.** If only `up` arrived of a host's last scrape, a real alert was resolved and a false one paged.

**Cause.** A host was judged by `up` alone.

**Fix.** Before an alert pages or resolves, the rule's inputs are read for its host. If one is overdue and the host has sent nothing later, the change waits as it does for an overdue `up`.

**Test.** `TestAnOutageThatTearsAScrapeChangesNoAlert`.

**Cost.** One limited read for each selector of a rule that pages or resolves. An alert that changes just as its series ends with no marker waits one scrape.
