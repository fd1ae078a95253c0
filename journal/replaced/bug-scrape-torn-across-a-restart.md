**Replaced.** This entry is about a mechanism that is gone. Its subject: choosing an HA pair's replica at each write.

# An HA pair's scrape was stored in part across a restart, an upgrade or a takeover

**Found by** reading, and by the model of two servers.

**How it showed.** One process stored the first parts of a scrape, and the next dropped the rest, since the other replica's samples stood for them.
After an upgrade, or a takeover from an agent that was cut off, the first replica to write also took the lead, and a scrape of each was stored.

**Cause.** Only memory said which scrapes were taken. Without a record of the leaders, nothing said whose the stored samples were.

**Fix.** The store says both. Before a process judges a replica's first samples of a target, it reads all of the target around their time (`recall.go`). A scrape was taken whole if it has `up`,
or goes on from one that has. A replica scrapes at the same moment of each interval, so the one that is in phase with the stored `up` leads, and others wait for it (`owner.go`).

**Tried.**

- Taking any stored sample of an old series as proof that its scrape was taken. A sample can be stored alone. The later parts of its scrape were then stored, and the earlier ones had been dropped.
- Telling the phase from whichever series came first. One that comes and goes has both replicas' samples.
- Allowing the phase to be off by 2% of an interval, at any one target. Two replicas meet that closely at one target in 25. Now it is 10 ms, for most of a request.

**Tests.** The stories "the agent is upgraded", "it is killed as a server hangs" and "it does so after the lead has passed behind a partition" of `TestATargetLooksAsOnOneOfTheServers`,
in `internal/role/agent/replicas`. With only the search for the leader, the first failed at least 20 seeds of 32, and the last 5.

**What remains.** Dropped samples are only in memory. If a part of a scrape is dropped before a restart, and another part has to be stored after it, the first is missing: `TestAPartThatWasDroppedOutlastsARestart` is marked as expected to fail.
That takes a leader which fails within a scrape, and a restart within seconds of it. Keeping them on disk would add a sync to each request of the other replica, and would not help a successor.
Holding the other's sample while a queue of the leader has yet to reach the scrape that stands for it was tried. The test still failed, and so did the stories of a pair with no fault.
Series with no `instance` are not read in this way.
If the old leader does not show within an interval and 10 s of an upgrade, one whole scrape of each replica may be stored: `TestAnUpgradeStoresNoScrapeOfBothReplicas` is marked as expected to fail.
Dropping a sample within an interval of one of unknown origin, once that wait is over, was tried. That test passed, and a story of `TestASuccessorKnowsWhoseTheLastSamplesAre` failed.
To the agent, a lone sender that has restarted at another phase looks the same, and would lose an acknowledged sample.

**Cost.** One read of ten minutes of each target, for each replica, before its first write to a process.
