# Status and the console showed healthy zeros in an outage

**Found by** an operator's walk through the console, with each role paused in turn.

**How it showed.**

- With all aggregators paused: "Worst shard lag 0 ms", "0 late", "In use 0 B" and "No agent in use".
- With the raw store paused, Fleet was all green, and Rollout led with "not known to be this cluster's".
- With an agent paused, Fleet said that "answers stay complete" while one was 21% low.
- An axis cut off the minus of -0.0000157.

**Cause.** Totals summed the reports that had come, and an absent report added zero. Only single rows knew of "unreported". Problems were listed on one page,
under the name of the first check that failed. The sentence on stand-ins forgot the samples that a stopped agent has not sent. The axis had a fixed width.

**Fix.** Each tally counts its unreported shards, and the command and the console then say "unknown" or "at least". Readiness counts those shards' agents, and the silent aggregators.
Fleet lists the problems too. A check that fails in the network says that the store does not answer. The axis is as wide as its widest label.

**Test.** One browser test for each outage, in `test/browser/outage_test.go`. The axis is drawn on a canvas, and was checked on a screenshot only.

**Cost.** None.
