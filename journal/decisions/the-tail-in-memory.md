# The tail of a log in memory

## The problem

A log's owner must answer any selector on samples that are not in blocks yet. A prototype kept only each source's records: 32 bytes a series, and no index.
One metric's last minute would have cost it 65 to 115 core-seconds, by estimate. The fleet has 60 million series and 64 GiB, of which the logs get half.

## Options

Figures are from `BenchmarkPeriod`, with half an hour of 100 hosts. The two that were built ran alternately, three times each. Processor times are from profiles, with 30 hosts.

| Layout | Heap | For the fleet | Append | Roll up and merge | Cut |
|---|---|---|---|---|---|
| A Prometheus head, as the embedded store has. It took 3.9 GB for 1,000 hosts. | Not built | About 150 GiB | | | |
| For each source: a list of `labels.Labels`, a map of maps of postings, a map from key to series, and a segment for each minute | 139 MiB | 54 GiB | 390 to 430 ns | 120 to 130 ns | 270 ns |
| **For each source: a dictionary of distinct labels that is its own index, a hash index with no keys, and a segment for each six minutes** | 83 MiB | 32 GiB | 460 to 470 ns | 240 to 250 ns | 270 ns |

The last was chosen. It pays about 190 ns a sample, or a core for the fleet, for 22 GiB. 2,500 hosts took 2,029 MiB, so the figure scales.

- A series is two varints for each label: the label's number, and the distance to the series before with that label. The postings are thus chains through the series themselves.
  A search must read each candidate's labels anyway, to check its other matchers.
- The dictionary is extended when a record is applied. The first layout shared it with the judge, and indexed it lazily, which was more code and made a start twice as quick: 0.3 s against 0.7 s.
- Merging six roll-ups in memory costs 120 ns a sample. A half hour of one metric took 2.1 times as long as in Prometheus's head before, and 1.1 to 1.2 times after.
  Its share of the memory saved was not measured apart.
- A cut sorts each source's series by number, and merges the sources by a heap. So it holds 4 bytes for a series, and not its labels.

32 GiB is still all that the logs have, and a takeover of 2,500 hosts took 6.7 s. So a log is cut at 1 GiB of tail, not 2: about 17 minutes at full size.
250 hosts then took 136 MiB, which is 21 GiB for the fleet. Its takeover at full size was not measured.

## Look-ups

With an index for each source, a look-up visits every source. It asks each only for the values that it has not found yet.

| 100 hosts | First layout | Now | Prometheus's head |
|---|---|---|---|
| Any 100 series | 1.9 ms | 0.05 to 0.07 ms | 0.04 to 0.05 ms |
| A label's values | 0.17 ms | 0.11 to 0.14 ms | 0.02 ms |
| A label's values for one metric | 7.0 ms | 3.6 to 5.0 ms | 0.13 to 0.16 ms |

One index for the whole log would close those gaps. It was not built: every new series would take one lock, and a read of one host would search all hosts' postings.

## Wrong guesses

- The first layout seemed to take 82 MiB. The benchmark's log had cut itself after 16 roll-ups, so half of the tail was gone. The benchmark now checks that there is no block.
- Skipping known values was expected to bring the last look-up to 0.3 ms. It gained a half at most.
- Sizes were first estimated by constants that no test checked. `TestCountedMemoryIsNearTheHeap` now holds them to the heap: they are 0.92 to 1.22 of it.
