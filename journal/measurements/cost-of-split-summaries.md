# What bringing back split summaries cost

**Problem.** Partitions, tiles on disk, the merge in the region, copying between engines and queries on agents had been shelved at e16e3ca while bugs were fixed.
Without them the 250,000 groups were refused, and a day of the fleet was over 1 TB into the engines. They came back in one merge (9caab26), because they share
the pane's key, the call that carries panes, and the reservations: landing them apart meant resolving the same conflicts several times.

## Measured

8b12857 against 49a1032, alternately and three times each, on an idle machine with 32 AMD EPYC cores:

    compare run links --no-peers --loads faults --rounds 2 --phase 5s --seed 70119

Each commit ran its own driver, since the new one says that it draws. 49a1032 also has HA pairs merged at read time, and the counting of silent sources,
so this is the cost of all of those together. Every answer was checked, and none of 5,907 on either side was bad.

| | 8b12857 | 49a1032 |
|---|---|---|
| p99 under faults, first set of queries | 82.0, 96.8, 81.8 ms | 92.8, 87.4, 83.5 ms |
| The same, second set | 64.4, 61.8, 63.1 ms | 68.4, 72.1, 64.9 ms |
| Median | 2.0 to 2.3 ms | 2.3 to 2.8 ms |
| The whole run, most of which loads and builds a day | 149, 146, 151 s | 175, 169, 169 s |
| Processor time of the whole run | 1,662, 1,675, 1,611 s | 2,167, 2,097, 1,882 s |

So p99 is 7 to 8% higher at the median of the runs. The first set's ranges overlap, and the second's do not. The whole run takes 26% more processor time.
That was not split by role. e16e3ca's aggregators took 2.1 to 2.7 times the processor in a rollout, so they are the first place to look.
Nothing was tuned: the write path is about to be replaced, and that will move the bottleneck.
