# Fixes of a lost region, backlogs, lag, tables of sources and an old disk

A model tested commit 62babfe5 for 25 minutes, on real processes. It found no wrong value, no untrue `as_of`, no count that was too low without a warning, and no false or lost page.
It found two ways in which all summaries stand still. Both are new since 0.5.0. Answers stay right in both, and come from raw samples.

Each cluster had a store in a folder, a controller, two engines, four or five aggregators, six agents and 36 hosts in two regions, with two hours of history.
Senders kept backlogs. A model of the samples judged instants and graphs over 5 minutes, an hour and 6 hours. A point had to hold all that was acknowledged before its `as_of`, and nothing that was not sent.
Counts and the region's warning were judged for hosts that were over 32 s late. Runs of lost regions ended with a comparison with `source=store`. The model is `regions.py`.

## Finds

Both come from 908dd88d, and break P11. A *blind* aggregator gets the store's headers, but a proxy resets or holds its reads of samples. Some agents are dead, so reads are needed.

### 1. A shard stays with a blind aggregator, though a sound one is outside its list

Four of five aggregators were blind. No new pane came until the run ended, 150 s later.

**Cause.** A round no longer fails for lack of reads. `beginTrial` in `pull/failover.go` offers the shard only to `catalog().Aggregators`, which has four entries.
On 0.5.0 the failed round went on through `listed`, which has every aggregator. One such shard stops all summaries that it adds to.

**Reach.** It needs all four of one list to be blind: three of the shard's region and its refuge. In a cluster of one region, any four that make up a list should do. That was not run.

| `blind-aggregators.py` | Probes over 60 s behind, of 60 |
|---|---|
| `reset 0234`, twice | 60 and 60 |
| `hang 1234` | 60 |
| The same two on 0.5.0 (add `all`) | 0 and 0. It recovers 70 to 85 s after the fault. |
| `reset 234`, where the refuge is sound | 0 |

### 2. Engines of 0.5.0 never leave a blind aggregator of this build

One dead agent and one blind aggregator suffice. Panes stood still for 150 s, as long as the fault lasted.

**Cause.** The aggregator now replies with `CannotRead`, which an old engine ignores. It can happen only in step 3 of an upgrade, or of going back.
The decision on lost hosts lists this as a cost. The manual's page on upgrades does not.

| Run | Result |
|---|---|
| `blind-aggregators.py hang 23 engine`, twice | 60 of 60 probes late |
| `cannot-read.py hang 2 150 engine` | 180 s behind, and rising |
| `hang 23`, `hang 23 all` (0.5.0 alone), `hang 9 engine` (none is blind) | None late |

## What held

Each line is one run, unless it says otherwise.

- **A region is lost for 90 s** (`returns.py`). It returned at once, node by node with one scrape in each write, or flapping. In another run its hosts sent late samples through the other region while their agents were dead.
  The return node by node ran twice, with different nodes on 0.5.0.
- **A region is dead for 6.5 minutes** (`long-loss.py kill`). The controller, an engine and both substitutes restarted meanwhile. The 24 hosts went from behind to silent with no dip.
  `TerraceDataMissing` fired once, after 75 s, and ended 16 s after the return. No host's alert began or ended. Eight more kinds of query equalled the store's throughout.
- **Random kills and pauses of every role** for 6 minutes, with late samples and rebuilds (`chaos.py`). Three seeds, one of them mixed with 0.5.0. About 15,000 points were right.
- **Blind aggregators.** With a sound one on the list, panes were at most 43 s behind. That held with reads that hang, are reset or fail four times in five, and with paused agents and 300 ms of delay.
  With all blind for 6 minutes, raw answers still counted all 24 hosts and named the region.
- **The metric of lag** (`lag.py`). It followed each stall. It was not seen over 60 s for a 30-day summary, a day's backfill or a past blow-up of 60,000 series, which took it to 51 s. It was low again after an engine's pause of 100 s.
- **Tables of sources** (`metric-sets.py`). 600 ended pods with seven sets of metrics gave exact values and counts after restarts. So they did with a raw node, or aggregators, of 0.5.0.
- **An old disk** (`old-disk.py`). Four starts, two or three rollouts late and with no controller, gave no retired generation. In two of them the catalog was written by 0.5.0.
  One, with the other engine dead too, answered from raw for all of 45 s. The fix's entry names that cost.

Two early runs with paused nodes are not counted as such. The test's own shell woke the nodes too soon. That of `returns.py` was made again, and `long-loss.py stop` was not.

## Leads

- A shard that a trial moves is not counted in `terrace_pull_shard_moves_total`. Blind aggregators were left with that counter at 0. On 0.5.0 each such move counted.
- By reading: `progressCalls` clears `uncounted` 15 minutes after a source's last write. If that write was never counted, and reads still fail, the source may leave both counts with no warning. Not run.
- Not tried: a bucket, certificates, real packet loss, starved cores, the renewal of a forecast after 10 minutes, a full disk for forecasts, pairs, histograms, and a table as large as that of 30.19.
  So the catching up of 30.5 and the races of stragglers were met only by chance.
