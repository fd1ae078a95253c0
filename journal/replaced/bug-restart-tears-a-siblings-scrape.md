**Replaced.** This entry is about a mechanism that is gone. Its subject: choosing an HA pair's replica at each write.

# A restart of a pair's agent tore the scrapes of a slow target

**Found by** the independent check of the fixes to HA pairs, with real servers that scraped three paths of each instance at 3, 6 and 9 s, and `kill -9` of the agent.

**How it showed.** One or two scrapes of a slow path were stored from both replicas, and 10 to 33 histograms had such a scrape in part.

**Cause.** A model of it showed two.

- The new process took all paths for one target until each `up` had come. What it had dropped or taken by then was lost to the sibling that it made later.
- It read a slow target's past with the group's interval. A series' second sample then passed for an old one, which shows a scrape to have been taken whole. The rest of that scrape was stored, though a part had been dropped before the restart.

**Fix.** The first read of an instance finds its `up` series, and makes the siblings before any sample is judged. A target whose `up` shows another interval than the one assumed is read again.

| In 60 seeds | Torn histograms | Scrapes close together |
|---|---|---|
| Before | 37 | 46 |
| Siblings from the store | 9 | 33 |
| And the fix below | 10 | 14 |
| And the second read | 1 | 4 |

**Also found.** In one seed, with no fault, `up` was 58 s late at the start. The other replica's first scrape of a slow target was over the group's interval after the leader's, so it waited for the leader's next, which was behind a held request.
That first scrape is now stored.

**Tests.** `TestARestartTearsNoScrapeOfASlowSibling`, `TestARestartStoresNoScrapeOfBothForASlowSibling` and `TestASlowTargetsFirstScrapeWaitsForNoLaterOne` in `internal/role/agent/replicas`.
The second was an expected failure. It had also expected a sample that lies within an interval of the leader's, which no version stores.

**What remains.** The fast path had a torn histogram in seed 44, and in a third of the runs of seed 0, which was traced. A late queue still had a part of a scrape from 16 s before the restart, and the rest [had been dropped](bug-scrape-torn-across-a-restart.md).
The new process took that scrape for one that was begun whole, since a label value that had lasted a few scrapes had a sample in it. By reading, that needs no sibling. `TestARestartTearsNoScrapeThatALateQueueStillHas` is marked as expected to fail.

**Cost.** Up to two more reads of such a target in each process.
