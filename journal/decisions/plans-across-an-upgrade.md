# A plan from the release is made again

## Problem

The upgrade test kept its plan, as it should, and then found planned ratios answered from raw long after the last node was upgraded:
28 and 38 answers in the two clusters that kept their plan, and none in the one that installed a new one. A plan stored by 786a945 has no
[bundles](half-a-write.md), so its summaries are read together only at times that no late write has touched. A fleet always has a late host.
The same plan may have both copies of a summary on one machine, and saved sums of native histograms that are wrong.

## Options

| Option | Outcome |
|---|---|
| Tell the operator to install again | It was three lines of the changelog. An operator who misses them keeps wrong sums, so it is no fix. |
| Plan again as soon as the controllers are upgraded | Argued only. Old engines would build the new generation with the old faults, and a fleet's whole day would come from the raw store. |
| Plan again once at most a quarter of the agents are late, since an old agent counts as late | Built, in 4243833. It passed once and then failed: an aggregator calls a silent agent seldom, so an upgraded one still counted as late 20 s later. |
| Plan again once every engine and aggregator reports the new plan version, and three agents in four have enrolled with their machine, which only an upgraded agent states | Chosen. |

Waiting for every agent would wait for hosts that are gone. The quarter is a guess, and its load on the raw store has not been measured at fleet size.
