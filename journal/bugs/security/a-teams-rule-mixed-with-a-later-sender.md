# A team's rule mixed with a later sender (36.8)

**Found by** a model that read the documents' limits, and shown by one testing the guards.

**How it showed.** A sender began a series that a team's rule recorded. It wrote only 5, and the series read 5, 99, 99, 5.

**Cause.** Senders were checked only at the install.

**Fix.** Each evaluation and mend of a team's group reads the senders' series that its rules could write. At a time when a query would find the sender's sample,
the rule gives that series no point and no marker, and reports it. The catalog tells engines which owners are teams.

| Set aside | Why |
|---|---|
| Hide the rule's points in reads | A sample would change what reads show for the next 5 minutes, which summaries do not expect. |
| Have the controller stop the rule | Any sender could end all series of a team's rule. |
| Have every rule yield | An admin who moves from Prometheus runs one rule on both sides on purpose. |

**Test.** `TestATeamsRuleYieldsASeriesWhileASenderWritesIt`.

**Cost.** One read, usually empty, for each evaluation of a team's group that records, and for each rule of its mends. It was not measured with many teams.
A point that was written before a late sender's samples arrived stays, unless its time is mended for another reason.
