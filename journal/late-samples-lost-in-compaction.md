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
| Wrap the TSDB's compactor, and release them at its first write | Needs a private setting of the TSDB to build the inner compactor. |
| Release them when the TSDB logs that the walk has ended | Chosen. If the message ever changes, this falls back to the first option: slower, and still right. |

`Compact` also moves late samples by itself after it compacts the head, out of reach of the lock. So the store
compacts the head itself, and tells `Compact` to leave it alone.

A store built on the same TSDB, such as Cortex, may have the same race. That was not tested.
