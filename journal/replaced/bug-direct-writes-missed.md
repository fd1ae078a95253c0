**Replaced.** This entry is about a mechanism that is gone. Its subject: markers, claims and direct writes.

# Direct writes never reached summaries

**Found by** the check that kept a record of requests, and the independent checks of the tiers and of Cortex.

**How it showed.** Summaries lacked samples that raw had, with error 0 and for good, when a sender without an agent:

- loaded its past just after it had been found, or while the leader changed;
- had 1,500 series, and loaded 8 minutes of them an hour late;
- wrote on while the controller was down;
- wrote to another ring than its own. A raw read of that host missed it too.

**Cause.** A stray's past was marked once more 4 minutes after it was found, and after that only if two counts of one random span differed. Both lived in the leader's memory. Only the leader wrote markers, and nothing noticed that none came. And a read of one host asked one ring.

**Fix.** The timer and the random span are gone.

- **The embedded store lists direct writes,** by source and time (`raw/direct.go`). A line is synced before the samples, and offered after them. The store forgets it when the leader says that it is marked, so the catalog needs no cursor, and a restored store offers its list again. This is exact, also for a source that an agent writes too. A start lists the blocks that were added since a clean stop.
- **On another store, the leader counts** all of the strays' samples in plans' reach, by quarter hours, and marks what has changed after counting it (`controller/recount.go`). It has a minute for each pass, newest first. What it has not reached for 3 minutes is fenced off.
- **There the audit's spare turns comb** the whole past of the large sources that agents write too (`controller/comb.go`), about 120,000 samples a second. One random span in 2 minutes took hours to meet a brief write.
- **With no controller,** an engine stops its rounds once a listed write has waited 3 minutes. On another store it does so after 3 minutes if there are strays at all. Queries go to raw.
- **Hosts in the wrong ring** are listed in the catalog, and read from all rings. They are not given back to an agent, which would refill from one.
- **There each agent also counts its own sources' last 5 minutes,** every 3 minutes, and refills and marks them if the store has more (`agent/surplus.go`). That finds a live sample in a fleet of any size.
  At the 80 to 240 ms that such reads were measured at, the default fleet would spend 20 to 55 cores on it.

**Not chosen.**

- Marking once after a first count misses the large stray.
- Not evaluating ahead for strays still keeps panes that lack samples which arrive seconds later.
- The store writing markers itself puts two writers in one sequence, and names no source.
- Cortex counts its pushes by route, which could show that some direct write came, but not to which source or time. Every agent would have to refill everything.
- Leaving out series in the wrong ring hides stored data. Reading every stray from all rings would make each depend on all of them.
- Marking every first count on the embedded store too. Each restart of a cluster with imported history would have built its summaries again.

**Tried:** each agent counts the whole last day of its sources every 3 minutes, an hour at a time. That is sound, and needs no controller.
For one host of 1,500 series, each pass cost a real ring 22 to 30 s of processor time, where it otherwise used 12 s in 3 minutes. For the default fleet that is about 5,000 cores, beside 150 for its writes. It was not kept.
An exact list needs a proxy before every replica's port, which was not built.

**What is left.** On Cortex, a direct write of samples over 2 minutes old, to a source that an agent writes too, is found within 5 minutes only in a small cluster. By arithmetic a comb takes 2.5 minutes for each host of 1,500 series, and from 240 sources on there is no spare turn. Cortex has no log of changes and no digests, so finding such a write takes reading everything: at the audit's measured 2 µs a sample, 2,900 cores for a day of the default fleet in 5 minutes. `TestABriefDirectWriteIsFoundInAFleet` is marked as expected to fail. A new stray is found only while a controller runs. On the embedded store, only the audit's sample finds a block of an agent's source that is added while the store runs, or after a crash.

**Tests.** `TestAStraysPastIsMarkedWheneverItIsLoaded`, `TestWhatCannotBeCountedInTimeIsFencedOff`, `TestADirectWriteIsListedFromItsEndUntilItIsMarked`, `TestAnAddedBlockIsADirectWriteUntilTheCatalogKnows`,
`TestSummariesStopWhileDirectWritesWaitForAController`, `TestABriefDirectWriteToALargeSourceIsFound`, `TestAnAgentFindsALiveSampleThatWentStraightToAForeignStore`, `TestAScatteredHostIsReadFromEveryRing`, and `TestABriefDirectWriteToAnAgentsSourceReachesSummaries` in `test/cluster`. The six scripts hold.

**Cost.** On the embedded store, a sync for each direct source every 10 to 20 minutes, and two files. On Cortex with strays, one reader for up to half of the time, and a new leader has their panes built again.
Strays that cannot be counted in a minute leave older panes to raw. With several rings, each sweep has a twin that looks for misplaced hosts. None of that was measured.
