# A drained node's pods counted for five more minutes (bug 33.11)

A model that tested Terrace beside real Kubernetes parts found it. Pods moved off a node, and its agent stopped 5 s later. A sum doubled, and the manual's join failed on duplicate series.

**Cause.** Prometheus's loops end a removed target's series two intervals later, and not at all after a stop.

**Fix.** The agent notes which target gave each series' newest sample. When it is told to stop, it ends the series of targets that are no longer active, and waits up to 3 s for the store.
Waiting for the loops would hold a stop for over a minute at the chart's interval. Ending every series would put a hole in each graph at each restart.

**Test.** `TestAStopEndsTheSeriesOfTargetsThatHaveGoneAndNoOthers`.

**Cost.** A pointer for each scraped series.

**Left.** A target so large that the agent keeps no labels of its series is not ended. Nor is one that goes in the last 2 s, or while the agent is down, as a job does that is renamed across a restart.
