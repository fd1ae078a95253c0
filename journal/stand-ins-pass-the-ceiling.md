# Stand-ins passed an aggregator's ceiling (6.5, partly fixed)

A model testing the tiers found one way, with standing-in-passes-the-aggregators-ceiling.py: 106 MiB under a ceiling of 96.
The other, by long names, was a known issue.

**Causes.** A census kept a record of every series of a dead agent at once. And a stand-in compiled its sources' names into patterns.

**Fix.** A census reads [32 sources at a time](one-dead-agent-stops-rounds.md), and the script now takes 23 MiB. A stand-in's
read already names its sources to the store, which hides all others. So past 32 KiB of names, its selectors leave them out.
One selector for each long name was not tried, since each read would carry all the names again.

**Test.** `TestSelectorsOfLongNamesTakeLittleMemory`, which now goes through the evaluator as a stand-in does.

**Still open, and not tried.** No budget counts the wants that wait in an aggregator's caches. One source's series are still held at once.
