# Skew was not measured (5.9)

A model reading the journal found it, in [serving-the-cascade.md](../../decisions/serving-the-cascade.md). It was argued there, and has been shown only in the planner.

**Cause.** A summary was split by any label with enough values, and each partition got an equal share of the room. With 100,000 of 120,000 groups in one value, one partition held most of them.

**Fix.** Each agent reports the commonest value of each label. The planner does not split by a label whose commonest value has over twice the mean partition, and over a 16th of all groups.
A smaller skew is charged to the largest pane.

Adding up the agents' counts would call a service skewed only because it runs on many hosts. So every group that may have been counted twice is taken off, which gives a lower bound.
A sample of the groups would not need that, but takes about 2 KiB for each of up to 100,000 candidates.

**Test.** `TestASummaryIsNotSplitByALabelWithOneVeryCommonValue`.

**Cost.** A request that filters on such a label reads all partitions. A measurement is a few bytes longer for each label.

**Left.** The bound misses a value with under 8 groups on each agent, or one whose groups are spread over agents that share most of theirs.
