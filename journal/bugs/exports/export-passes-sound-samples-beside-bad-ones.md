# An export passes sound samples of a series that has bad ones (35.8, open)

**Found by** a model that reviewed the tests of [the export's debts](../../decisions/an-export-keeps-its-debts.md). It saw that one deleted test had no successor. It has not been shown on real processes.

**How it shows.** A receiver insists on order, finds up to a fifth of every series' samples bad, and refuses everything for up to 512 requests. In 8 of 60 seeds it then lacks a sound sample.
That sample stays owed, and arrives only if the receiver's window is widened. Release 0.5.0 passed a like test, so this is a price of deleting the probes. The bug that those caused was worse: samples were dropped for good.

**Cause,** by reading. Once a series has waited out one bad sample, it steps over the next after a single refusal, which may be the outage's. And steps need takes as witnesses,
so in a backlog a series with many bad samples may fall an hour behind. The seeds were not traced one by one.

**Tried.** [A patch](../../unmerged/export-steps-need-two-refusals.patch) demands two refusals around a take for each sample, until three in a row are bad. It failed 7 of 40 seeds, and one seed of
`TestBadSamplesCostNoOtherAndDelayOnlyTheirSeries`, probably since it needs more witnesses than a backlog has. A fix must make witnesses, as by shorter stretches while a series is catching up.

**Test.** `TestAnOutageBesideBadSamplesCostsAnOrderedReceiverNoSoundOne`, which is marked.
