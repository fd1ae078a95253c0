# An export sent a late queue's newest sample first (18.1)

A model testing the clients found it, with export-reorders-a-series-and-loses-it.py. A pause of 8 s in a default Prometheus cost 768 of
1,800 samples, though each series was written in order. 0.4.0 has it too.

**Cause.** The export plans from headers up to the logs' heads, but a read shows everything written since. A queue that caught up meanwhile
had its newest sample in the planned times, and its older ones only in the next backlog.

**Options.** The store cannot read as of a position, since blocks do not keep positions. Reading further back each time would cost
every source more, and send samples from before the export began.

**Fix.** Each read names the source's newest record. If that is past what was planned from, the export asks for the headers between.
If they touch the span and older times, the older times go first (export/feed.go).

**Test.** `TestQueuesThatCatchUpDuringASendLoseNothing`, seeded, seen to fail. The script now gets 1,800.

**Cost.** One more small call for each source that writes between the plan and its read. Not timed.
