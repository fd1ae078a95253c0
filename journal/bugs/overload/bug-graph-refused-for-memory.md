# A planned graph was refused for memory where slices would fit

**Found by** reading the code for slices, and then on a running cluster.

**How it showed.** On an engine with 128 MiB, `count(count_values("v", sum by (k) (x)))` over 2,500 groups and 841 steps got a 503: "the request needs 247 MiB". The plan called it `summary`.

**Cause.** A graph was cut into slices only if it passed the limit on points, and not if the node's account refused its memory.

**Fix.** Either does. The same request was then answered from summaries in 8 s.

**Test.** `TestAGraphThatHasNoRoomAtOnceIsEvaluatedInSlices` in `internal/execution/query`.

**Cost.** A node that has no room even for one step tries each half first, about a dozen times in all, before it refuses.
