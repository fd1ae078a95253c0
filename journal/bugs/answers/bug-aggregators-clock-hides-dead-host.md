# An aggregator's wrong clock hid a dead host

**Found by** the second independent check of the core.

**How it showed.** An aggregator's clock was 30 minutes ahead, and one of two hosts died with its agent. The rate was half, and `sources_behind` was 0.

**Cause.** The stand-in looked for the host's newest samples around its own clock, and found none.

**Fix.** It goes by the median of its own clock, the controllers' and the asking engine's, if its own is over a minute from that. The engine's alone would not do: an engine learns that its clock is wrong from that very round, and the aggregator would keep what it had found.

**Test.** `TestAnAggregatorsWrongClockHidesNoDeadHost` in `test/simulation`.

**Cost.** None.
