# A sender counted as behind after it had caught up through another agent

**Found by** the history checker, with seed 60173, during `deal series with no source label to three agents`.

**How it showed.** 13 answers had `sources_behind` 2, where one host was late. A balancer had dealt another sender's backlog to three agents for 30 s.
The count was too high from the round after that sender caught up, until the round after the third agent got a live sample.

**Cause.** That agent's last batch was five minutes old, so it still reported a backlog. The raw store had recent samples of the source, but those might have been
[another queue's](bug-sources-behind-reads-zero.md). So the aggregator believed the agent, for up to a minute after its last write. It takes a backlog that lasts over 10 s at one agent, which only an overloaded machine gave the checker.

**Fix.** A backlog names all its series, by their hashes. The aggregator already reads the recent series of a shared source in each round that finds writes.
If each has ended, or has gone on past the agent's copy so that PromQL sees it now, the report is dropped.

**A failed attempt.** The first fix named one series of each of eight metrics, and dropped the report once any had caught up. The independent check of that fix let five of ten series catch up through another agent, and kept five silent.
`sum(m)` was then 6 for 11 with no source behind, up to a minute earlier than before.

**Not chosen.** Dropping the report at any recent sample of the source would hide a late queue. Reading the store at the backlog's time would add a read for each source and round after an outage.

**What is left.** The minute still applies if a named series ends with no marker or over 11 minutes ago, if an agent's backlogs have over 65,536 series, or if it runs an earlier release.

**Test.** `TestASenderThatCatchesUpThroughAnotherAgentIsNotCounted` in `test/cluster`. `TestASenderWithABacklogIsCounted` and `TestASenderThatCatchesUpInPartIsCounted` hold that a late queue still counts.

**Cost.** While a shared source has a backlog, each round takes two more passes over its agent's series, and up to 600 KB in an optional field, which older nodes ignore.
