# One dead agent stopped all rounds (5.2)

A model testing the tiers found it, with one-dead-agent-stops-all-rounds.py: summaries fell 130 s behind.

**Cause.** A round failed with its census. The census read all of a dead agent's series from the store under one limit of 10 s.

**Fix.** Calls for progress run in the background, and read 32 sources at a time. A round waits 2.75 s for them, and a later
one takes in the rest. Until then those sources count as behind by their headers. A longer limit alone would still have held the round.

**Tests.** `TestARoundDoesNotWaitForASlowCensus`. In one run of the script, summaries fell 18 s behind.

**Cost.** While a call is open, `sources_behind` assumes the usual interval, and misses series that stop while their source goes on.
