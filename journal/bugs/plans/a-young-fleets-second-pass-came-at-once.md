# A young fleet's second pass asked for the whole day at once (30.13)

**Found by** a model that tested the limits of 0.5.0. Two plain rollouts on 65 minutes of data logged that an aggregator had no room to merge 8,973 panes.

**Cause.** After a blank swath, a strand guessed that all before it was blank too, and asked for all that it lacked. The first pass ends with its oldest swath, which on a young fleet is blank.
The guess then held for the second pass, which begins at the newest. That pull named no swath, so each engine had every agent called.

**Fix.** The guess is gone. Each shard [says](../../decisions/shards-build-ahead.md) when its oldest sample is, and only what lies before that on all shards is asked for at once.

**Test.** `TestAYoungFleetsSecondPassComesInSwaths`. Before the fix, the pull with the one sample had 73 hours. The bug had no script.

**Cost.** The blank past of a new metric on an old fleet now goes swath by swath. So does any blank past while an aggregator is of 0.5.0.
