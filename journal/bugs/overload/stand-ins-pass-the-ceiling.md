# Stand-ins passed an aggregator's ceiling (6.5, partly fixed)

A model testing the tiers found one way, with standing-in-passes-the-aggregators-ceiling.py: 106 MiB under a ceiling of 96.
The other, by long names, was a known issue.

**Causes.** A census kept a record of every series of a dead agent at once. And a stand-in compiled its sources' names into patterns.

**Fix.** A census reads [32 sources at a time](one-dead-agent-stops-rounds.md), and the script now takes 23 MiB. A stand-in's
read already names its sources to the store, which hides all others. So past 32 KiB of names, its selectors leave them out.
One selector for each long name was not tried, since each read would carry all the names again.

**Waiting wants.** A merge is now charged 512 bytes, an estimate, for each want that it has put to a contributor. With no room, it waits for earlier contributors before it asks the next.

**Tests.** `TestSelectorsOfLongNamesTakeLittleMemory`, `TestAStandInNamesLongSourcesOnlyInItsScope` and `TestTheWantsThatWaitForChildrenKeepToTheCeiling`.

**Still open, and not tried.** A census still holds one source's series at once: 40 MiB for 500,000, in the marked `TestACensusOfOneLargeSourceKeepsToTheCeiling`.
