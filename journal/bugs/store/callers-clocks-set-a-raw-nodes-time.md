# Its callers' clocks set a right raw node's time (20.12)

**Found by** a model testing [the fix of 17.7](a-raw-nodes-clock-alone-decided.md), which caused it. All other nodes ran on one machine that was 20 minutes behind.
A query without a time, sent to the raw node, was then evaluated 20 minutes ago. Status said to set the raw node's clock.

**Cause.** The raw node took itself for wrong whenever all its callers disagreed with it. It cannot know which side is wrong.

**Fix.** It no longer decides. A query without a time goes by its own clock, as in 0.4.0. Its `as_of` is the earlier of the two, which is true in both cases.
Status names the difference, and says to check both sides.

**Cost.** A raw node whose clock is wrong evaluates such a query at that wrong time again. While either side is behind, its `as_of` is older than it need be.

**Test.** `TestARawNodesClockIsOverruledOnlyByAllItsCallers` now checks the time of evaluation, and failed on that before.
