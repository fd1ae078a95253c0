# Telling a leak from an hour's noise

## The problem

The history checker's clusters live for minutes, and most of their nodes are restarted. Nothing showed that a node can run on while
hosts, generations and its neighbours come and go. An hour is also short beside what Terrace keeps: a day of panes, 51 hours of samples on an
agent and 15 days in the raw store. On an empty cluster everything grows for the whole hour, leak or no leak.

## Making the hour count

| Choice | Why |
|---|---|
| 26 hours of history first, from four hosts that have every service and region | Engines are full from the start. All 16 hosts would be 50 million more samples to load and read back, for panes of about the same size. |
| A new host takes the place of an old one, on the same agent | Live series stay constant, so any rise is from what has gone. |
| Small budgets | Caches are shares of the budget. At the defaults they would fill for hours, and look like leaks. |
| Some nodes are never ended | A restart resets the evidence. There is one raw store, so it is ended only in the first 30%. |
| The store is loaded before the cluster starts | The first marker has the present time, after which anything over an hour old is a late sample. The head then would not move to a block for two hours. Loaded directly, it is full a quarter of the way in at the latest. |
| Answers are judged every 3 minutes | A wrong one shows while its cluster is still there to look at, and only failed logs stay on disk. |

Agents' and the store's disks cannot level off in an hour, so they are held to bytes for each sample.

## The rule, and a looser one that was withdrawn

Three trials came first. They ran on 6 cores, the first two side by side.

| Trial | Length | Outcome |
|---|---|---|
| Seed 1 | 45 min | Failed: three measures of one agent, one wrong answer and one timeout in 28,169. None of 36.0 million samples lost. |
| Seed 2, no rollouts | Stopped at 41 min | No broken promise in the 13 logs judged. No audit. |
| Seed 3 | 18 min | Failed: an engine's memory. No broken promise, and none of 29.4 million samples lost. |

The rule (7c08609) compares medians, and they follow how many bursts a third happens to hold.

| Middle third to last | Median | 10th percentile | Cause |
|---|---|---|---|
| An agent's goroutines, seed 1 | 44 to 68 | 37 to 42 | Each rollout leaves up to 32 connections from each aggregator idle for 90 s. Without rollouts the median went from 33 to 34. |
| An engine's memory in MiB, seed 3 | 399 to 494 | 362 to 382 | A rollout or a large raw query doubles the heap for a minute. |

After those misses the rule was changed to floors, with wider slacks and 24 bytes a sample on the store's disk (734bdc0, 983bbd0). That was a mistake.
A floor rises with a steady leak as a median does, but it sees only growth that starts in the first tenth of the last third, where a median sees the
first half. The limits went back (7124177), and the trials' misses stand as misses. One change stayed: an engine's disk is empty from a rollout
until its next checkpoint, so its 90th percentile is judged. The floor of each third's second half would see growth as early as a median. It is untried.

The run in docs/testing.md began under the looser rule. Its readings were then judged by the first rule too. It passed both, on all 64 measures of the first.
The nearest to their limits were the store's disk, at 13.6 of 16 bytes a sample, and an engine's memory, at 489 of 509 MiB. A controller went from 32 to 36 to 39 MiB,
with 16 MiB live at the end. The cause was not found, and an hour cannot show that it stops.

Heap profiles of the spared nodes, 17 and 33 minutes apart, differed by caches and work in progress, and showed no leak.

## What the growth is

A second look used a smaller cluster under a steady load: 6 hosts, 30 queries a second, 10 minutes of history, a rollout every 25 s, and as often a kill of some other node.
It ran for 24 minutes, with 58 rollouts and a heap sample every 16 KiB. The figures are medians of the heap just after a collection, in MiB, for each quarter.

| Node | Heap | Largest rise in the profiles | Its bound, by reading |
|---|---|---|---|
| Engine | 19.0, 21.7, 22.4, 23.0 | The times that each panel was last served for: 0.45 to 2.15 MB | A cache of 4 MiB |
| Controller | 17.4, 19.8, 21.2, 22.3 | Copied protobuf messages, which we take for etcd's log: 0.26 to 1.56 MB | 1,200 entries |
| Aggregator | 29.1, 31.6, 32.1, 32.5 | Cached panes | Its budget |
| Agent | 6.3, 6.9, 7.2, 7.3 | None over 0.1 MB | |
| Raw store | 23.5, 24.2, 25.0, 25.7 | Not examined in this run. In the other, the head's chunks. | A block every two hours |

Goroutines did not rise. In another run of 48 minutes with no rollouts, the agent stayed at 5.0 and the controller went 11.1, 11.6, 11.7, 11.8. The engine went from 55 to 67, in rendered
answers and in the panes of a history that was not yet full. So no leak was found, and each rise has a bound. But neither run was long enough to see an engine reach its bounds.

A third run was made to reach them: 55 minutes on one core at c6ea293, with an engine of 256 MiB, an aggregator of 64 MiB and 6 hosts. It had 556 rollouts, 164 kills of other nodes and 214,000 queries,
half of them never seen before. These are medians of the heap after a collection, in MiB, for each 9 minutes.

| Node | Heap | Anonymous resident memory |
|---|---|---|
| Engine | 9.4, 13.4, 14.3, 14.2, 14.4, 14.5 | 31.1, 42.8, 45.5, 46.6, 48.0, 48.2 |
| Controller | 5.4, 6.1, 6.2, 6.2, 6.2, 6.1 | 20.4, 23.1, 23.5, 24.1, 24.7, 24.9 |
| Aggregator | 8.0, 18.1, 19.3, 19.2, 19.2, 19.2 | 24.9, 39.0, 44.8, 44.7, 44.3, 44.2 |
| Agent | 2.4, 2.5, 2.5, 2.6, 2.6, 2.7 | 12.6, 14.1, 14.7, 14.7, 14.8, 15.2 |
| Raw store | 11.4, 11.5, 11.7, 11.8, 12.0, 12.1 | 22.8, 23.5, 23.9, 24.2, 24.6, 24.5 |

The first three heaps are level from the 18th minute on, through 370 more rollouts. Between minutes 20 and 50 the agent's largest rise was 115 kB in the scheduler's table of costs, which holds 4,096 at most,
and the store's was its head's chunks. Goroutines and open files were level on all five. Resident memory lags the heap, and the engine's and the controller's rose by 0.2 MiB in the last step.

## Wrong guesses

- **An agent's disk seemed to grow by 21 bytes a sample.** A host had moved to it 15 minutes earlier. The agent copies a host's past only
  when the old agent lets go, and the soak had counted those samples at the move.
- **A controller's disk doubled, from 122 to 245 MiB.** A replica that joins anew keeps the data that it gave up, one copy for each of
  three reasons. Nearly all of it is etcd's preallocated log. The soak leaves out those three folders by name.
- **The head would move to a block at the planned minute.** It moved at the store's first restart. Late samples are in the ordinary log too, and a store
  that has no block from its head yet reads them back in order. So the kill that waits for the planned minute may find no block being written.
- **A raw answer was wrong**: a p99 of 0.88112, where at most 0.88098 was possible. A batch of 6-hour-old samples with that point's time was in flight,
  and the answer is right if it saw some of the batch's series and not others. The TSDB isolates reads only from in-order writes.
  The store now [hides late ones too](../replaced/late-write-shows-in-part.md), and the soak excuses no such answer.
- **A raw query over 24 hours passed the client's 30 s**, during a rollout, with two clusters and two checkers on 6 cores. One check took
  342 s. The time limit stayed, and the checker now gets half of the cores.

## The last run on the embedded TSDB

`-duration 62m -seed 4817` at commit ab212ae, on 6 cores of a shared AMD EPYC. Its readings were judged by the present rule afterwards, and all 64 measures were within it.

| | |
|---|---|
| Events | 117 faults, 8 of them kills of the raw store; 18 rollouts; 42 hosts replaced, 38 held back, and 24 with old samples |
| Answers | 36,999 right and none wrong, loose or stale; 33,262 from summaries, 1,846 of them from leaders. 109 were refused and 84 failed, each as its fault allows. |
| Samples | 41,187,520 read back; none lost or changed |

Each cell has the three thirds, for the node that came nearest to its limit.

| Role | Memory, MiB | Disk, MiB | Goroutines | Open files | Lag |
|---|---|---|---|---|---|
| Agent | 15, 17, 18 | 4.6, 5.7, 14: 4.5 bytes a sample | 31, 32, 35 | 55, 57, 62 | 10, 12, 12 ms |
| Aggregator | 188, 187, 186 | Under 0.1 | 153, 143, 109 | 121, 102, 81 | No late agents |
| Engine | 422, 461, 489 | 101, 102, 102 | 267, 301, 286 | 138, 149, 147 | 4.1, 5.1, 5.1 s |
| Controller | 32, 36, 39 | 122, 123, 123 | 126, 134, 133 | 47, 54, 54 | |
| Raw store | 117, 172, 218: 7.6 bytes a sample | 201, 255, 338: 13.6 bytes a sample | 41, 62, 63 | 56, 79, 83 | |

The memory of that agent, engine and controller still rose by 6 to 9% in the last third. The raw store's head and logs shrink only every two hours,
and did not in the two thirds that were judged.
