# A team's rule mixed with a later sender (36.8)

**Found by** a model that read the documents' limits, and shown by one testing the guards.

**How it showed.** A sender began a series that a team's rule recorded. It wrote only 5, and the series read 5, 99, 99, 5.

**Cause.** Senders were checked only at the install.

**Fix.** Each evaluation and mend of a team's group reads the senders' series that its rules could write. At a time when a query would find the sender's sample,
the rule gives that series no point and no marker, and reports it. Each version in the catalog lists the metrics for which it must.

**A wrong guess.** At first every rule of a team yielded. A new tester moved a rule from Prometheus as the manual says, by one install of an admin. The team's next install made it yield,
so its series froze for 5 minutes when Prometheus was turned off. Now only a metric that the team began by itself yields. Release 0.5.0 kept no record of that, so its rules do not.

| Set aside | Why |
|---|---|
| Hide the rule's points in reads | A sample would change what reads show for the next 5 minutes, which summaries do not expect. |
| Have the controller stop the rule | Any sender could end all series of a team's rule. |
| Have every rule yield | An admin who moves from Prometheus runs one rule on both sides on purpose. |

**Tests.** `TestATeamsRuleYieldsASeriesWhileASenderWritesIt`, `TestOnlyWhatATeamRecordsByItselfYieldsToSenders`.

**Cost.** One read, usually empty, for each evaluation of a team's group that records, and for each rule of its mends. It was not measured with many teams.
A point that was written before a late sender's samples arrived stays, unless its time is mended for another reason.
