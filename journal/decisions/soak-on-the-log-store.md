# Three hours of soak on the log store

All three runs failed. No sample was lost, and no answer about the fleet's hosts was wrong. One answer about an HA pair was 2.2% low.
[The method and the rule](soak.md) are older. Each run lasted 62 minutes, on a shared machine of 32 cores whose load was often over 100.

| | First | Second | Third |
|---|---|---|---|
| Commit and seed | 2d896e3, 4817 | c1651f83, 4817 | 699e34d2, 20851 |
| HA pairs and unplanned queries | No | No | Yes |
| Right answers | 37,084 | 37,080 | 39,017 |
| Refused and failed | 135 and 81, of which 4 timeouts that no fault excuses | 127 and 73, all excused | 401 and 133, all excused |
| Answers about pairs | | | 1,192 in tolerance, and **1 not** |
| Samples read back, none lost or changed | 41.4 million | 41.1 million | 40.2 million, and each replica's |
| The raw node's memory by thirds, MiB | **187, 322, 615** | **202, 297, 597** | 180, 177, 185 |
| Other memory that was not level | None | **An agent: 28, 34, 41. An engine: 80, 109, 121.8, for a limit of 121.7.** | None |
| Anything else that was not level | **Five disks** | **Two disks** | **All aggregators' panes: 389, 449, 530 MiB. One's open files: 167, 135, 157.** |

The third run had 112 faults, 19 rollouts, 43 replaced hosts and 17 stopped replicas. Its blocks were cut every 3 minutes, and merged throughout.
The second and third ran with `GOMAXPROCS=8`, and the third with heap profiles on agents too.

## The answer about a pair

`sum by (host) (rate(paired_total[5m]))` was 19.567 for 20. The store alone gave the same digits, so the fault is in the merge of replicas, and not in summaries.
The leader had died 4 s into the window. The merged series had no sample for 11 s, though the partner's scrapes every 5 s were all stored.

That partner had had five outages in the hour. With three breaks, a replica [passes for one with a slow schedule](slow-pairs-and-holes.md), and its rounds are left out until the leader has paused for long enough.
The hole then never closes. `TestAnHeirWithThreeRecentOutagesClosesTheHole` shows it, and is marked to fail; with two outages it passes. At an interval of 15 s, one of three phases lost a sample.
No fix was tried. One would keep a replica with dense beats from counting as uneven, and must be run against the pairs' oracle.

## What grew

| What | Cause | What was done |
|---|---|---|
| The raw node's memory | Its cache of blocks. In the second run's profiles the heap went from 80 to 297 MB, and cached pages from 54 to 267, while all blocks had 147. The cache kept pages of blocks that had been merged away, and could take 1 GiB. | A merge drops its inputs from the cache. The soak's raw node now has a ceiling of 1 GiB, and so a cache of 64 MiB. |
| Aggregators' disks | A shard that had moved away left its files for 24 hours, even of retired plans: 95 MiB from five generations before, on one node. | They go with their plan. |
| Those, and engines' disks | A shard's day takes 90 MiB, and some 180 MiB move between engines from one plan to the next. In the first run all engines together had 608, 658 and 626 MiB. | The rule was wrong. It now judges the active generation's panes by their sum over a role, and all else by node. It no longer sees files that are deleted one rollout late. |
| An agent's memory | Not shown, since agents had no profiles in the second run. In the third, sheets were the largest part of a heap of 23 MB, with 7. They have a cap of 8 MiB. | Nothing |
| An engine's memory | Rendered answers had the largest rise in its profiles. They are a bounded cache. | Nothing |
| Aggregators' panes, in the third run | Probably the data: the samples rose by 27% and 9% from third to third, and the panes by 15% and 18%. The sum stood at about 530 MiB through the last 15 minutes. A shard's second copy on a substitute counts too. | Nothing. It stands as a miss. |
| An aggregator's open files | They swing from 61 to 267, and were highest in the first third. Nearly all its goroutines in the second run served connections. | Nothing. It stands as a miss. |

Someone who did not write them reviewed the new rule and the ceiling. The raw node peaked at 354 MiB, so the ceiling hid no leak.

## What these runs do not show

- **A raw node with the default ceiling has not been seen to level off.** The third run had both the fix and the small cache, so it does not say what the fix gains alone.
- **The third run did not test the agent's miss again.** Both agents that are never restarted had replicas, and such an agent keeps no sheets. That was noticed during the run, and one pair has since moved.
  Two agents with sheets happened to last 51 and 54 minutes, and had 36, 37, 36 and 28, 43, 41 MiB. The two with replicas rose by 3 to 4 MiB in each third, within the rule.
- The first run's timeouts did not recur. Overload is a guess.
- A restart resets the time to a log's next cut. With a kill every 3 minutes, the second run had no block until its 20th minute. A count of roll-ups bounds that.
- The slowest right answers took 30 s in each run. Paused engines would explain them, but they were not matched up.
