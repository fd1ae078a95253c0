# A resend showed half of each scrape (21.5)

**Found by** a model checking a record of requests. While an agent resent after a restore, a drawn ratio of 0.01 read up to 0.048. Those answers had the gap's warning. Release 0.4.0 does the same.

**Cause.** An agent resent an hour series by series, in many records. So each scrape of that hour was partly there until the last. The unit of a resend was not that of a write.

| Option | Outcome |
|---|---|
| Leave it, since answers warn | 0.4.1. The graph shows values that no set of writes gives. |
| Batches by time, read from the copy | Not built. Each series would be read once for each batch. |
| One record for a source's hour | Not built. It can be too large for the raw node, and the resend would stall. |
| Hold a slice of time in memory, compressed, and send it by source and time | Chosen |

A slice begins as an hour, and is halved until it fits a sixteenth of the agent's ceiling. If one minute does not fit, scrapes are torn as before.
The prototype never cut between two samples of one time. But those may have come in many writes, and a raw node would refuse them as one for ever. So a batch that is too large is halved.

**The price.** Resends are about twice as slow. A batch has few samples of each series, so labels are probably most of the cost, but that was not profiled.
These are from `test/faults/open/testdata/resend/speed.py`, old and new in turn, with one agent and a store in a folder in memory. They shared four cores of a busy machine.

| Owed | 0.4.1 | By scrapes |
|---|---|---|
| 1 host of 1,000 series, 24 hours: 5.76 million samples | 1.5, 2.2 and 1.7 s | 3.5, 4.6 and 2.6 s |
| 10 hosts of 2,000 series, 2 hours: 9.6 million | 2.1, 2.2 and 2.3 s | 5.0, 5.7 and 4.2 s |

**Tests.** `TestAResendNeverShowsAPartOfAScrape` and `TestSamplesOfOneTimeThatCameInManyWritesAreResentInMany`.
