# The history checker excused too much, and lacked four kinds of fault

**Found by** rereading the change that let it accept a right warning about a destroyed agent.

**How it showed.** It did not. Once one loss was in doubt, any warning of any loss passed until the cluster's end, and on Cortex any earlier loss of an agent's disk put every loss in doubt.
Refreshes were compared only between answers from summaries. Values were never excused by a warning.

**Fix.**

- A warning passes only if the span that it names ends within a loss that is in doubt, and its reason is the one that holds. An agent's lost disk excuses nothing.
- A refresh is held against the last answer of each source.
- New faults: the store and the catalog restored together; a loss after an agent's refill; a replica's loss after another froze; and the rings' faults on rings that have blocks.
  The first found [wrong answers](../../replaced/bug-restored-catalog.md) at its first run.
- The audit reads the embedded store as a node does. Since the store refuses its users while a loss is open, the audit could not see within its 5 minutes that all was back, if a destroyed agent was being waited for.

**A destroyed agent.** The warning cannot be avoided. To the cluster, such an agent looks just like one that is cut off from all but the store, and whose writes were lost together with their markers.

**A false start.** The fault of a refill first cut the power as soon as `terrace_agent_sources_refilling` read 0. An emptied agent learns of its idle sources only in the next round, so that was too early,
and 53,190 samples were lost with both their copies. Answers warned of it. The fault now waits for a round.

**The independent review** of these changes found two more loosenings, which are undone. No audit asked the store as a user any more, so a refusal that never ended would have passed.
And a warning's count of agents was not checked, so one destroyed agent excused a live one that never confirmed. It also had three other tests restored: the floor of 80 mixed answers in the conformance test,
the largest writes to a store of 1 GiB, and the number of simulated seeds in which nodes fall behind on their rosters.
The longer conformance run meets one tie, between sums that differ in their 16th digit. There it expects what Prometheus gives for equal sums.

**Test.** `TestAWarningIsExcusedOnlyForItsOwnLossAndReason` in `test/faults/trial`.
