# Pods that ended without markers filled an aggregator (bug 34.9)

A model that tested the limits found it. At about 10,000 such pods of 400 metrics in a day, an aggregator of 192 MiB refused the store's headers, and all summaries stopped.

**Cause.** It kept a map with an entry for each metric of each silent source, about 12 KiB a pod, and did not count that. Each round also sorted every such map.

**Fix.** A source keeps one entry for each time at which some metrics stopped, and each set of metrics is in memory once.

**Test.** `TestPodsOfOneKindShareTheirSilentMetrics`.

**Left.** Pods that each have a set of their own take 4 bytes for each metric, which is not counted either.
