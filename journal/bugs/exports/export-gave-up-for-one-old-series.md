# One series' "too old" made an export give up other hosts (18.3)

How an export judges a refusal has since been replaced: see [what an export may give up](../../replaced/what-an-export-may-give-up.md).

A model testing the clients found it, with export-drops-other-hosts-for-one-old-series.py: 60 to 140 of 6,120 samples were never sent.

**Cause.** After a refusal for age, the export gives up all samples that old without trying them. It believed that of any sample over an hour old
by the clock. But Prometheus counts from its own newest sample, and says "too old" also of one that is merely out of order in its series.

**Fix.** "Too old" counts for all series only if the sample is newer than all that its source had written before the backlog, or over an hour older.
Never believing it would cost two requests for each sample of a backlog that is really too old.

**Tests.** `TestAHoleThatIsFilledTooLateCostsNoOtherSeries`, seen to fail, and `TestABackfillThatIsTooOldIsGivenUpInFewRequests`. The script gets 6,120.

A model testing the fix stopped the export in mid-backlog, which leaves the cursor behind what was sent: 60 samples were given up. The saved
ledger now counts too (`TestAHoleBehindAHalfSentBacklogCostsNoOtherSeries`, seen to fail).

**After a crash** in mid-backlog there is no such ledger, so the export can still misread "too old". It now offers every batch once, and gives
up only one that is refused itself. "Out of bounds" has one meaning, and still spares those requests.
`TestAHoleAfterACrashCostsNoOtherSource` failed before. The cost is that a backlog which gets "too old" takes as many requests as one that is taken.

**Left.** After such a crash, late series of the same source are given up with the refused one, as the marked
`TestAHoleAfterACrashCostsNoOtherSeriesOfItsSource` shows. Distrusting the whole first backlog after a start was not built. A crash also repeats what
was sent, each repeat would take two requests, and a large export would never catch up.

**Assumes** that the receiver has a series' newer samples only from this export, and that it takes in-order samples for an hour, as by default.
