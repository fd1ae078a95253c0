# A sender counted as behind after it had caught up through another agent

**Found by** the history checker, with seed 60173, during `deal series with no source label to three agents`.

**How it showed.** 13 answers had `sources_behind` 2, where one host was late. A balancer had dealt another sender's backlog to three agents for 30 s.
The count was too high from the round after that sender caught up, until the round after the third agent got a live sample.

**Cause.** That agent's last batch was five minutes old, so it still reported a backlog. The raw store had recent samples of the source, but those might have been
[another queue's](bug-sources-behind-reads-zero.md). So the aggregator believed the agent, for up to a minute after its last write. It takes a backlog that lasts over 10 s at one agent, which only an overloaded machine gave the checker.

**Fix.** A backlog names up to eight series that it last moved, by their hashes. The aggregator already reads the recent series of a shared source in each round that finds writes.
If one of those has gone on past the agent's copy, and PromQL sees it now, the report is dropped.

**Not chosen.** Dropping the report at any recent sample of the source would hide a late queue. Reading the store at the backlog's time would add a read for each source and round after an outage.

**What is left.** If all the named series end before the sender catches up, or the agent runs an earlier release, the minute still applies.

**Test.** `TestASenderThatCatchesUpThroughAnotherAgentIsNotCounted` in `test/cluster`. `TestASenderWithABacklogIsCounted` holds that a late queue still counts.

**Cost.** 16 bytes for each metric of each source in an agent. An optional field between agents and aggregators, which older nodes ignore.
