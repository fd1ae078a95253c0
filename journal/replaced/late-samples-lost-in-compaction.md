**Replaced.** This entry is about a mechanism that is gone. Its subject: the embedded store.

# The TSDB loses late samples that arrive while it compacts them

## How we knew

The first run with 25 hours of history (`terrace-fleet run --hosts 10 --history 25h`) gave 3,028 right answers and
then failed its audit: 99,720 of one host's 11.3 million acknowledged samples were not in the raw store. That is
831 series times 120 samples, and 120 is the size of an out-of-order chunk. All belonged to a pod that was born at the
moment of the load when the store first moved late samples to blocks. The summaries were right, since agents had kept
the samples, so only the audit could have seen it.

## The cause

To compact out-of-order samples, the TSDB walks all series, lists those that have such samples, and notes the highest
chunk reference that it meets. It writes the listed series to blocks, and then deletes every chunk up to that reference.
A series that is not in the list, and fills a chunk during the walk, gets a reference below the highest. Its chunk is
deleted without having been written. It takes a whole chunk within one walk, so live scraping never shows it, and a
backlog or a history load can. A test with four writers lost 158,000 and 192,000 samples in two runs.

## Options

| Option | Verdict |
|---|---|
| Hold late writes for the whole compaction | Right, but that lasts as long as writing up to 100 million samples, and agents time out after 3 s. |
| Wrap the TSDB's compactor, and release them at its first write | Chosen in the end, when merges needed a wrapper too. It seemed to need a private setting of the TSDB, but that setting's default is the one in use. |
| Release them when the TSDB logs that the walk has ended | Chosen at first (ec4399f). It tied writes to the wording of a message. |

`Compact` also moves late samples by itself after it compacts the head, out of reach of the lock. So the store
compacts the head itself, and tells `Compact` to leave it alone.

## Two more, found by reading

No load test had shown these. Each came from asking what the TSDB assumes about when its compactions run, and each
has a test that failed before the fix.

**A merge made the next start drop two hours of every series.** A start skips the log up to the end of the newest block
that is not wholly of late samples. Say it is 12:30: blocks from the head cover 06:00 to 10:00, and the head has the rest.
A move of late samples leaves blocks for 10:00 to 12:00 and 12:00 to 14:00. The planner spares only the newest block, so it
merges 06:00 to 12:00, and the result counts as in order. A restart before 13:00 then skips 10:00 to 12:00, which was only
in the log. Prometheus moves late samples only right after it compacts the head, when no such pair can exist. This store
also moves them at each start and after each million.

| Option | Verdict |
|---|---|
| The TSDB's filter for blocks to leave out | Its planner stops at the first block left out, so nothing written later merges for up to three hours. A load of history makes many overlapping blocks in that time. |
| Put off a merge that would move the point that a start skips to | Chosen. It waits only until the head's next block. |

**Compacting the head dropped a write in progress.** The block's range was taken before the wait for such writes, as
Prometheus takes it. One that held a sample older than all others then fell before the block, and was truncated. It
takes a head that moves three hours during one write, as it can when several hosts load history into an empty store.
The range is now taken after the wait.

## Cortex has the first race

With blocks cut every 10 s, and about 100 direct writes a second that each filled a chunk, a lone replica lost 31,200 of 1,157,500 samples. A ring of three that compacted at once showed 832,840 to 842,560 of 850,000.
Four runs through one agent, at about 20 writes a second, lost nothing. As shipped, a replica walks its series once in two hours, and an answer lacks a chunk only if two walks overlap.

An agent now sends late samples a second time, one to two minutes later, if a series may have had a chunk's worth within two minutes (`agent/twice.go`). Each replica then gets one of the two outside its walk.
The second goes straight from the agent's copy, with no marker, so no pane is built again. No run through agents has met the race, with the fix or without, so only a simulated loss shows that it mends one. The quick test is `TestLateSamplesThatCanFillAChunkGoToAForeignStoreTwice`.

What an agent sends again after a loss is late too, and now also goes twice. And its note says up to which arrival that has been done, so a start makes up for a stop in between.
`TestWhatIsSentAgainAfterALossGoesTwiceToo` and `TestLateSamplesGoTwiceThoughTheAgentStopsInBetween` show both, again on a simulated loss.

| Not chosen | Why |
|---|---|
| Cortex's slots for compaction, one for each zone | A walk follows the writing of a block, which takes any time. And Cortex starts anywhere within its slot, so two can still meet. |
| A longer `head_compaction_interval` | It spreads the replicas' walks, and so makes a meeting rarer, but not impossible. Every head grows by that time. |
| A covered loss after each compaction | What is sent again is late too, so a load of history would be repeated every two hours. |
| Read back later | A read asks two replicas, and may not pick the two that lack it. |

**Cost.** Loading history costs Cortex twice the pushes, and twice the memory until its next compaction. So does filling an emptied replica.

**Tried for direct writes:** keeping the replicas' walks apart. Cortex gives each a tenth of `head_compaction_interval`, by a hash of its name.
With slots of 10 ms the script's ring showed 906,940 to 910,180 of 917,500 samples. With slots of 1 s, and so fewer compactions, two runs lost nothing.
That is no guarantee: two of three names share a slot in 28% of rings, and a walk begins only once a block has been written. The shipped slots are already 6 s, and were left so.

**Left.** Direct writes, which `test/known/cortex/late-samples-dropped-in-compaction.py` shows. Terrace has no copy of those, and no setting of Cortex holds them during a walk.
Also what an agent took in its last two minutes, if it never starts on that disk again.
