# What was left in a dashboard's p99

## The problem

Under faults, p99 in the `links` row was 52 to 86 ms at 8b12857, and [8 to 9% more](targets-of-the-switch.md) on the new store. The target is a fifth of VictoriaMetrics's
254 to 299 ms on recording rules: 51 to 60 ms. [Wide graphs](../decisions/wide-graphs.md) put the rest down to the client. But in each of those runs the first set of queries was 8 to 35 ms slower than the second,
and the client is the same in both.

## The floor

The slowest 1% are graphs of 500 services and 1,080 or 1,440 steps. They are 1.5 to 2.3 MB of gzip, which takes 24 to 38 ms at 500 Mbit/s.
Go inflates a point in 53 to 100 ns, by the machine and its load: 38 to 72 ms for the widest. The two overlap, so the floor is the client's inflating, and a fifth of the rival is at that floor.

## Where the time went

A scratch build of the driver logged each request's first byte, its waits for the socket, and its bytes on the wire. It ran the row once with `--day 6h`, on a machine with a load of 70 to 110.

| Among the slowest 32 of 1,011 | How many | Their time |
|---|---|---|
| Graphs with 1.2 to 2.6 MB too much on the wire | 12, and 7 of the slowest 10 | 24 to 67 ms of waiting for the link |
| Other graphs of all services | 11 | Mostly 6 to 18 ms to the first byte. The rest is inflating. |
| An instant quantile over hours, for 500 services | 8 | 24 to 55 ms to the first byte, on one core |

## What each change gains by itself

These are on one busy machine, with old and new alternately, twice each.

| Change | Before | After |
|---|---|---|
| A trial of the link limits the send buffer. Extra bytes of a failed trial, at 500 Mbit/s | 1.0 to 3.7 MB | 0.45 MB |
| The same 11 MB answer at 10 Gbit/s | 8 to 9 ms | 8 to 9 ms |
| Parts go between engines as differences. Bits for a rounded point | 14.3 | 6.4 |
| Packing a part of 30,000 such points; unpacking it | 1.9 to 2.2 ms; 0.95 ms | 1.4 to 1.5 ms; 1.2 to 1.4 ms |
| Bits for a point with all its digits | 69.3 | 70.5 |
| An instant shares its sketches among 4 cores. 500 series over 3 hours | 9.8, 10.6 ms | 3.5, 4.2 ms |
| Panes in memory are filtered by columns. A new filter on 6,000 keys; on 120,000 | 0.24 to 0.27 ms; 4.8 to 4.9 ms | 0.06 to 0.07 ms; 1.1 to 1.2 ms |

    go test ./internal/execution/query/render ./internal/storage/columns -run - -bench 'Parcel|NewFilter' -cpu 1

**The trial was a bug, and 8b12857 has it too.** It set its small buffer only on a `*net.TCPConn`. A node's listener wraps each connection to charge for its memory, so on a real engine it set nothing,
and the kernel took megabytes of plain text before a write waited. The tests used a bare listener. Trials are most frequent just after a link is found slow, which fits the slower first set.
The longest rest between trials goes by their bytes, so it would have fallen to about 20 s. It is now four times that for the same bytes.

**Differences** matter when the engine that is asked has none of a graph's parts: after a start, in a new generation, or for a range that is seldom asked. The widest then needs about 9 ms of the link, for 21.
The receiver hashes the text that it has printed and looks for that tag, so a mistake in the coding fails the call and changes no value.

**Filters** took a tenth of the engines' processor time under the dashboard's mix, since each viewer's service parsed every key. A first version made a column for any label, and
`TestAReadAsksBeforeItAllocates` caught it taking 0.9 MB without a charge for one whose values all differ. Such labels are now scanned as before.

Small parts no longer get a goroutine each on their way between engines. That was not timed by itself.

## With 20,000 queries installed

One team's 38 panels, from the URL to the JSON, on summaries with no series. One run of `go test ./internal/serve/api -run - -bench PlanSize`:

| | 70 summaries | 16,612 |
|---|---|---|
| A refresh | 36 µs | 42 µs |
| With nothing cached | 57 µs | 73 µs |
| The first request of a generation that is not yet indexed | 1 ms | 144 ms |

Every request that arrived in those 144 ms built an index of its own. An engine now builds one while the plan is staged, and any request that comes sooner waits for that one.
This leaves out the engine's own locks, and its rounds over so many summaries.

## Tried, and not kept

Go's inflater branches on whether it needs another byte, so the guess was that codes of whole half-bytes would make it much faster. These are two real answers, at the median of 15 runs.

| | Bits a point | Inflating, ns a point |
|---|---|---|
| As it is | 21.8, 24.8 | 99, 98 |
| Each code and its extra bits take a multiple of 4 bits | 22.6, 25.8 | 101, 95 |
| A second table, by value and the time's last two digits | 21.2, 24.3 | 96, 101 |
| Both | 22.0, 25.2 | 92, 96 |

All are within the noise. Not built: sending some pieces plain while a slow client leaves the link idle. By arithmetic that gains 5 to 14%, but the client's receive buffer hides its speed from the engine.

## The whole row

8b12857 against 4c73a8b8, alternately on an idle machine, with seed 58207. None of 6,309 answers on either side was bad.

| | 8b12857 | 4c73a8b8 |
|---|---|---|
| p99 under faults, first set, ms | 69.1, 77.2, 79.0 | 81.9, 80.1, 83.3 |
| The same, second set | 69.6, 65.3, 72.7 | 63.9, 62.5, 66.2 |
| Median, ms | 2.2 to 2.5 | 2.3 to 2.7 |
| Engines' cores | 0.26 to 0.32 | 0.33 to 0.42 |
| Loading the day, s | 66, 67, 68 | 43, 47, 43 |
| Ready after that, s | 4, 5, 3 | 45, 37, 120 |

The target is missed. The first set is still slower, so the link's trial was not its whole cause. Cold reads of the day, and engines that are still saving tiles, are the next guesses. The 120 s was not traced.
