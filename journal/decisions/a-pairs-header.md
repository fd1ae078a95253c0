# What a header may leave out

A header may name too much, and never too little. But every extra time or metric is panes that the whole fleet's engines pull again.
Three things had been exact in the old agents and store, and were coarse in the new log. The switch showed each.

| Too much | How it showed | Now |
|---|---|---|
| A replica's write always reached 2 minutes back, in every metric | [Known beforehand](ha-pairs-touched-the-past.md): 16 of 19 joins went to raw | The owner asks `replica.Watch`, and the record keeps its answer in one byte. |
| A record was one change: all its times for all its metrics | In the simulation, a late sample of an unrelated metric repaired 18 old panes, for 0 | Samples over 2 minutes older than the record's newest are a change of only their own metrics. |
| A series that was new to the owner might be in any block | A flood of series with 1 kB labels got 413 at 62,000 series, in place of a 400 at the limit | The judge keeps one time that no series unknown to it is later than. |

## Where to elect

| Option | Why or why not |
|---|---|
| When the record is applied | A replay would have to elect too, and read blocks for it. |
| Later, as a hint in memory | A reader between the two would see the wide header, and the hint needs the log as it was before the write. |
| While judging. Call a write wide whenever its source has records that are not durable. | Prometheus deals one scrape to several queues, so that would be the usual case. |
| While judging, and wait for those records if an election is needed. **Chosen.** | A steady leader needs an election every few minutes. That write waits for one more PUT, and holds its source meanwhile. |

The watch must get every beat of the write, not only the new ones: a second queue's part of a scrape has no new beat, and would count as unknown.
The test compares what reads show before and after each write with its header. It fails if the answer is fixed either way.

## The 413

The first guess was the list of active series, which a limit asks for. Sparing that read changed nothing. The real cause was the search for conflicts:
each new series of the flood had the same timestamp as those that an early cut had just moved to blocks. Both savings stayed.
A read of blocks that does not fit is now a 503, since a sender drops a 413.
