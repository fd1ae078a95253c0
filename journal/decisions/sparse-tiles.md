# Sparse tiles on disk

## The problem

An engine kept every pane as a dense column in memory ([column-layout.md](column-layout.md)), and wrote a file for each hour of each summary.
Measured at 786a945:

- A day of the 50 panels took 2.5 GiB of summary memory. A day of 250,000 sums at one minute took 2.7 GiB, and 10 s to load at a start.
- One service's native-histogram day walked the cells of all services. With 300 people opening theirs, the slowest waited 1.4 to 2.8 s.
- A rollout of 3,000 queries wrote 78,029 files, under a lock that rounds need. `as_of` fell 50 s behind.
- A day by pod, with 43,200 pods that live five minutes, was refused for 62 million places that held 216,000 points.

All figures here are from one 32-core AMD EPYC with a virtual disk, which other work kept at a load of 40 to 130. Processor time and bytes are
steady there, and latencies are not.

## The layout

[The format](../../docs/formats/columns.md) has the details. These were the choices.

| Choice | Why | What it was chosen over, argued and not built |
|---|---|---|
| A page is a few keys at all of a segment's times, in the columns of the wire format | It decodes straight into a table's columns, with the codec that blocks already have. One service is one page an hour. | A run for each series, as in a TSDB. A wide read would have to transpose it, and each value would wait for the one before. |
| Whole minutes are a band of their own | A day's graph reads a sixth of the bytes. | One tile with all panes |
| Keys are stored by label, with numbered values, and shared by hash | Any matcher tests each distinct value once. | A Bloom filter for each page, which helps only equality |
| A save adds a segment, and merges those up to twice its size | A repair of one old pane writes that pane. Live panes were written 5 times in all, manifests and compaction included. | Rewriting the tile at each save, which writes an hour 15 times over |
| Roll-ups are made when panes are saved, by reading them back | A repair need not read the disk while it holds a lock. Until then a read takes the panes underneath. | Making them in each put, as before |
| Pages are read with `pread`, and cached by the kernel | A failed read is an error, and not a signal. The bytes count against no ceiling. | `mmap` |
| The manifest says which panes are held | Trimming, damage and a put during a save are then one thing: a pane leaves that set, and whatever a segment has for it is never read. | Tombstones in segments |

Against 786a945, with the same seeded data (`go test ./internal/storage/columns -run - -bench Day -cpu 4 -v`, and that file adapted to the release).
Each is a day at one minute, with a fiftieth of the groups absent from each hour. Cold is a new store with the files dropped from the kernel's cache. The host's cache may still have had them.

| | 500 services of 12 buckets | 500 native histograms | 250,000 sums |
|---|---|---|---|
| Heap, MiB | 68 → 1.4 | 230 → 1.0 | 2,799 → 63 |
| Disk, MiB | 73 → 61 | 224 → 226 | 3,053 → 2,504 |
| A cold start and one service's or group's day, ms | 243 → 5 to 29 | 889 → 6 to 26 | 10,039 → 18 to 89 |
| That day again, ms | 0.7 → 0.9 | 29 → 1.7 to 2.4 | 0.4 → 0.9 |

The upper figures are on one core. These rates are noise in all their bits, so they take 7.4 bytes each. The disk saves little room: the gain is that memory no longer holds it.

On running clusters:

| | 786a945 | Now |
|---|---|---|
| 300 people open their own service's native p99 of 2,000 in one second, engine on 5 cores: p99 in five rounds, ms | 1,368 to 2,824 | 122 to 229. One earlier run with the clients on the same 5 cores gave 507. |
| Processor time of one such graph, ms | 37 to 45 | 9 to 11 |
| The same with classic buckets, ms | 3.2 to 4.2 | 5.8 to 6.1, which is worse |
| That engine's peak resident memory, MiB | 1,491 | 401 |
| Rollout of 3,000 queries: files, and the most that `as_of` is behind (15 s when idle) | 78,029; 50 s | 6; 15 s |
| A day by pod; its `topk`; its `max`: first request | Refused; 393 ms; 3,198 ms | 356 to 470 ms, with the client's parsing; 10 to 23 ms; 21 to 53 ms |

## Dense or compressed for what is read often

Both were built. Commit 66d5261 with `NODENSE=1` in the engine's environment decodes each time. Without that, the cache keeps the decoded columns of
unfiltered reads. The load is `go run ./test/compare run day --no-peers --no-faults --seed 2711`: 250 thin hosts and a day of the 50 panels. The uncached
graph is the day's p99 of 500 services at a new quantile each time, so no rendered text helps.

| | 786a945 | 3e0808c, all dense | Compressed | Decoded columns cached, in two runs |
|---|---|---|---|---|
| Engine's processor time for each uncached graph, three rounds, ms | 114, 109, 113 | 97, 99, 100 | 171, 179, 184 | 137, 109, 156; 131, 120, 120 |
| Its median, ms | 111, 92, 83 | 53, 76, 73 | 56, 54, 49 | 101, 436, 210; 36, 39, 51 |
| The cached graph's median, ms | 16, 25, 17 | 32, 38, 24 | 19, 18, 19 | 36, 123, 98; 19, 18, 23 |
| p99 at 500 queries a second, ms | 17, 16, 15 | 26, 16, 16 | 19, 19, 14 | 47, 38, 31; 19, 17, 17 |
| Cores at 500 queries a second | 0.99, 1.03, 0.56 | 0.53, 0.57, 0.61 | 0.79, 0.70, 0.70 | 0.70, 0.65, 0.74; 0.96, 0.88, 0.86 |
| Summary memory at the end, with all caches, MiB | 2,514 | 2,381 | 422 | 506; 530 |
| Resident memory, MiB | 5,707 | 4,586 | 802 | 1,204; 1,006 |
| Disk, MiB | | | 1,510 | 1,529; 1,509 |

The runs followed one another, so each met another load on the machine. The second of the last column is a later commit, with partitions and the new planner, and all its answers were checked and right.
Each run lasted under two minutes after its history was built: caches were still growing slowly.

The `links` row takes turns between two builds, so its latencies can be compared. Against 3e0808c at 500 Mbit/s, the uncached graph's median was 107, 99 and 105 ms for 114, 103 and 97 ms. The p99 at 50 queries
a second was 72 ms for 81, and then 175 for 140 when the machine's load rose past 200. That run was cut short before its answers were checked.
So latency is level. Processor time is not: an uncached graph takes a fifth more than at 3e0808c, and the mixed load up to half more. That was not profiled. A guess is that the collector runs more often on a heap of a fifth the size.

Decoding adds about 60 ms of processor time to that graph, so the cache stays. It would fill with columns that were rendered once and never read again, so what
goes unused between two saves is dropped. The first wide graph after such a pause pays for decoding, spread over the cores.

The floor for decoding is to read the bytes, check them and copy them to new memory. For an hour of 6,000 groups that is 1.2 to 1.3 ms, and decoding takes 3.8 to 4.4 ms:
3 times the floor, which is a miss. In the profile 1.0 ms is the codec, 0.8 ms clearing and filling new columns, and over 1 ms the collector, which a benchmark's small heap runs often.
Storing such rates as they are would save the codec's share, for a tenth more disk. That was not built.

## Cost follows the points

A sparse table would have changed every kernel. Instead a graph whose leaves have over a million places is evaluated 60 steps at a time, as wide ones
already were, and each read lists only the series of its own tiles. With five-minute pods that is 12 places for each point, and was 288.
The first version cut only graphs from summaries. The same graph from the agents was still refused, so that is cut too. A subquery is not: its parts would repeat most of the work.

## Saving

The stall was not the disk's speed. Each round dropped retired generations under the lock that a flush held throughout. Now no lock of a put, a trim or a read is held
across I/O, and history lanes write their own panes after they have let go of their bundle. A test holds the disk stuck in each call, and another does so to a simulated cluster.

What went wrong on the way:

- A summary over its reservation was first refused once the files were 90% of the budget. They never got there: a merge needs room for a whole tile, so saves failed below that,
  for every summary. Now a borrower's own writes stop at 90%, and only it is refused.
- A checkpoint from 786a945 would have vouched for stale files after a downgrade and a second upgrade. So the files lie in a folder that the release takes for a retired generation, and removes.
- Eight one-line faults were tried in the store. The test against a naive twin, with power cuts, damage and puts during saves, found seven. It never made a file worth compacting, which now has its own test.

## Left as it is

- An uncached graph still does not stream. JSON goes series by series and parts go by time, so the first series needs every part. [wide-graphs.md](wide-graphs.md) has the rest.
- Damage is found only by a read. Nothing scrubs the files, and that read goes to raw and not to the other copy.
- One segment is decoded by one core. An hour of 250,000 sums takes 120 ms, and partitions are what spreads it.
