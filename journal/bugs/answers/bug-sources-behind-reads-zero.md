# `sources_behind` was 0 for a sender with a backlog, and as a deputy took over

**Found by** the independent checks of clients and of the tiers.

**How it showed.** One of two hosts wrote every second, with samples 7 minutes old. Answers had half the true rate, `sources_behind` 0 and no notice.
And in the round in which an agent became the deputy for a dead one, the count fell from 1 to 0.

**Causes.** A series was overdue only until five minutes after its newest sample, by sample time alone. So the further behind a sender was, the less was said.
A new deputy reported progress from its own copy, which still lacked the other writer's series: the call for changes named no epochs.

**Fix.** An agent notes when writes move each metric's newest sample. If old samples have kept coming for 10 s, the metric stays overdue until five minutes after the last.
Such times are marked as a backlog. Aggregators and engines keep them when they read progress from the raw store, which cannot show them.
The agents of a source with several writers report its backlog too.
The call for changes now has each source's epoch, and an agent whose copy is of an earlier one reads the raw store.

**Not chosen.** Counting from the first old sample would mark every retired host in a load of history. Reading the raw store at the times of each late write would reach every source,
but after an outage that is a read for each host and round, while the store takes the whole fleet's backlog.

**One queue of a sender** stayed out, since its others kept the metric current. An agent now also notes the series that writes keep moving to times over five minutes before their metric's newest.
Such a backlog is marked as partial, so that recent samples in the raw store do not end it. So is one that one of two agents reports, for a minute after its last write: the sender may have turned to the other.
A slow backfill of series that have ended counts too. Nothing tells it from a late queue.

**A sender without an agent** stayed out too, since nobody sees its samples arrive. The markers of `@direct` say which old times have changed, but not whose.
So an aggregator reads there the progress of the direct sources that have nothing recent, and applies the agents' rule to their newest samples (`aggregator/backlogs.go`).
Samples that go on past the change do not count, or each retired host would be behind while another's backlog passes through its history. A round spends at most a second on this.
`TestADirectSenderWithABacklogIsCounted` shows it on the embedded store. On Cortex those markers come from a count every two minutes; that was not run.

**What is left.** One late queue of such a sender, whose others are on time (`TestOneLateQueueOfADirectSenderIsCounted`). Finding it would take following each series of each such source.

**Not happening.** The documents also said that an engine with no rounds hears of no newly late source. It reads them [from the raw store](../../decisions/sources-behind.md).

**Tests.** `TestASenderWithABacklogIsCounted` in `test/cluster`, `TestASenderWithABacklogIsBehindWhileItWrites` and `TestOneQueueWithABacklogIsBehindUntilItCatchesUp` in `internal/storage/samples`, and `TestANewDeputyReportsTheOtherWritersSeriesAsOverdue` in `internal/role/agent`.

**Cost.** 64 bytes for each metric of each source. Optional fields between tiers, which older nodes ignore. A slow load of history that ends in the past counts as behind for five minutes.
