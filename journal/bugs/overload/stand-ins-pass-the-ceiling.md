# Stand-ins passed an aggregator's ceiling (6.5, partly fixed)

A model testing the tiers found one way, with standing-in-passes-the-aggregators-ceiling.py: 106 MiB under a ceiling of 96.
The other, by long names, was a known issue.

**Causes.** A census kept a record of every series of a dead agent at once. And a stand-in compiled its sources' names into patterns.

**Fix.** A census reads [32 sources at a time](one-dead-agent-stops-rounds.md), and the script now takes 23 MiB. A stand-in's
read already names its sources to the store, which hides all others. So past 32 KiB of names, its selectors leave them out.
One selector for each long name was not tried, since each read would carry all the names again.

**Waiting wants.** A merge is now charged 512 bytes, an estimate, for each want that it has put to a contributor. With no room, it waits for earlier contributors before it asks the next.

**Tests.** `TestSelectorsOfLongNamesTakeLittleMemory`, `TestAStandInNamesLongSourcesOnlyInItsScope` and `TestTheWantsThatWaitForChildrenKeepToTheCeiling`.

**One large source.** A census still held one source's series at once: 40 MiB for 500,000. But one read shows all of a series' samples together, so `samples.Census` adds each series to its metric's lag and keeps nothing of it.
Charging the records was not chosen, since a refused census would hold up a round. The tests are `TestACensusOfOneLargeSourceKeepsToTheCeiling` and `TestACensusHasTheProgressOfTails`.

**Still open, and not tried.** The search for backlogs joins several reads, and a query's look at who is behind joins several selectors. Both still keep a record of each series that they read.
