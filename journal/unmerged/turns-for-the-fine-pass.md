# The fine pass of history still has only 24 turns

[History has 96 turns](../decisions/a-shard-keeps-each-evaluation.md) at an aggregator, but only at the priority `History`. The fine steps of a plan that is already active have `Background`,
and they are most of the work. [The patch](turns-for-the-fine-pass.patch) moves that priority to the 96 turns.

| `compare run far`, seed 786020, one run each, alone on 4 cores of a busy machine | Day graphs | Every step |
|---|---|---|
| Without the patch | 6 and 7 s, in two runs | 52 and 53 s |
| With it | 7 s | 26 s |

**Why it is not merged.** No suite has been run with it, not even its own new test. It also gives 96 turns to measurements and to queries of that priority, and one turn of a query calls every agent of its shard.
Those should keep 24. A `Limit` on the new lane, with a `Cost` on their work, would do it.
