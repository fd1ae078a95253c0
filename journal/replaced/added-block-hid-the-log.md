**Replaced.** This entry is about a mechanism that is gone. Its subject: the embedded store.

# A block put beside the store's own dropped the newest samples

Found by the independent check of the write path.

## How it showed

A block from `promtool` that ended a minute ago, and a clean restart. Raw answered 3 of 120 acknowledged samples of another host. The newest pulse survived, so no agent was asked.

## Cause

A start of the TSDB skips its log up to the end of the newest block that is not marked as one of late samples. It takes every such block for a cut of its own head.

## Fix

The store records where its last cut ended, in `head.start`. A start marks every block that ends later as one of late samples. Without the file it goes by the log's checkpoint,
and without that it marks them all. A block of its own that is marked so is only cut and merged once more.
This replaces the rule that put off merges of late blocks with the head's, which guarded against the same skip.

A store that an earlier version started with such a block gets its samples back, if the log still has them. That is until a checkpoint passes them, some hours later.
The exception is a series that had no sample after the block's end and was written again since. The TSDB drops what precedes its second record.

That fix first caused a bug, which its independent check found. A marked block no longer raises the time below which the TSDB takes nothing in order, so a second value for one of its samples
went unchecked. We had guarded that only in the start that marked it. Now writes are compared with the store up to the newest sample of every block that this opening of the TSDB did not write.
That needs no state, and covers a block that is loaded while the store runs. `TestAnAddedBlockKeepsItsValuesWheneverItWasLoaded` shows it.
The check also read that a block added while the store ran was recorded as its own at a clean stop, so summaries were not told. Only those that it started with or made are recorded now.

The same trust was in retention: one block dated a year ahead, added or written under a wrong clock, would have had all others deleted.
Retention now counts only the past that later blocks cover. So a store that was off for a week keeps its oldest samples for a week more.

## Tests and cost

`TestAnAddedBlockHidesNothingInTheLog`, `TestAnAddedBlockKeepsItsValues` and `TestABlockFromAClockThatWasFarAheadExpiresNoOther`. The check's script gets 120.
The store must be able to change an added block's `meta.json`, and otherwise does not start and names it. The first start after an upgrade may read some more hours of its log.
