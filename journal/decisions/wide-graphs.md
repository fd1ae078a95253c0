# Wide graphs between machines

## The problem

One dashboard request in 55 is a graph of 500 services and over 1,000 steps, 24.5 MB of JSON. So the p99 of the whole mix is about
the median time of that answer. Over loopback it was 21 ms. Between machines at 500 Mbit/s it was 0.9 to 1.1 s: the bytes alone take
390 ms, a forwarding engine took all of them before it sent one, and after 30 ms its hedge had a second holder send them too.

Compression was then only for clients 20 ms or more away, since the library's gzip took 165 ms for that answer on loopback. A slow link with
a short round trip got none. The load driver never asked for it, which is one reason why nobody had seen this.

## The roofline

For 500 series of 1,440 steps, from 250 thin hosts. Times are the least of several runs on a busy 32-core AMD EPYC, unless they say where else.

| Stage | Its limit | Now |
|---|---|---|
| Evaluating and printing, if nothing is cached | 69 MB of buckets from memory: about 7 ms (estimated) | 17 ms to the first byte, on 8 cores |
| Holder to asker | The parts that changed, mostly 2 of 25 | 1.2 MB for all 25, which is 19 ms at 500 Mbit/s |
| Writing the JSON from parts | 15 MB of copying: about 2 ms (estimated) | 3.9 ms |
| Deflating | Anything faster than the link | 32 ms of one core, on four at once |
| The client's link | 2.28 MB: 36 ms | 43 to 59 ms to curl's last byte between machines, with 3 to 11 ms to the first |
| The client's inflating, by Go's gzip | 4.6 symbols a point (estimated) | 38 ms here, 53 ms on the benchmark machine, 50 to 90 ms on the rented ones |

The last three overlap. The floor was thought to be the link's 53 ms, for 3.2 MB. The bytes did come down, and the floor is now the client's processor.

## What each change gains

Between machines, as in [an earlier comparison](../measurements/figures-of-earlier-comparisons.md#between-machines), at 100 queries a second for 20 s. One run each, with the same
requests, and one thing switched off in a scratch build. Runs of one build differ by about 10 ms.

| | p99 |
|---|---|
| Everything | 94 ms, and 81 ms in an earlier run |
| Without compression | 829 ms |
| Without rounding | 270 ms |
| With the library's deflater and cached parts (8564e7b) | 122 ms |
| Without the asker keeping parts | 113 ms |

| The widest graph, 20 ms away, 1.5 s after the last, on an engine whose default is CUBIC | To curl's last byte |
|---|---|
| As the kernel has it | 91 to 96 ms |
| Switched to BBR, on another engine | 63 to 77 ms |

With nothing cached, evaluating parts in parallel and printing fewer digits took the graph from 79 to 94 ms to 37 to 57 ms on loopback.
Sending parts while the rest is evaluated, with two smaller changes, took it from 97 and 109 ms (fdf83b8) to 92 to 103 ms over capped links, in separate
runs. That gain is within the noise. A run meant to isolate it repeated its quantiles, so it timed the cache and was thrown away.

## Rounding

| Values | Deflated by matching the series above | By matching the same value |
|---|---|---|
| All digits | 6.85 MB | 5.62 MB |
| Four significant digits | 3.10 | 2.92 |
| Three | 2.77 | 2.41 |
| Three, and at least 20 levels in each hour of a series | 2.81 | 2.50 |
| **Multiples of 1, 2 or 5, within 0.5%, and those 20 levels** | | **2.28** |

A fixed number of digits meets the bound and can still ruin a graph: an availability of 0.9996 becomes 1. The 20 levels cost 4%.
Nothing is rounded to more than a whole unit, or a start time in seconds would move by months.

Whether an answer has over 100,000 points is known only once it is rendered. The request guesses from the last answer, or from its last step, and renders
again if it was wrong.

## The deflater

| | Bytes | Deflating, one core | Go's inflating |
|---|---|---|---|
| The library at its fastest level, three digits | 3.25 MB | 39 ms | 45 ms |
| Ours, matching the point at the same time in the series above | 2.77 MB | 22 ms | 34 ms |
| **Ours, matching the last point with the same value** | 2.28 MB with the final rounding | 32 ms | 38 ms |

Matching the series above is the obvious design. But that point is 30 kB back, so 13 bits of each match are its distance, and with all digits it is out of the
window. The same value is mostly a few hundred bytes back, and one match takes the value and the text on both sides of it.

Ours needs no cache, and serves raw and mixed answers as well. It costs about 450 lines. It is fuzzed against Go's inflater: 2 million runs found nothing.

Three tries at faster inflating gained too little to keep:

| | Bytes | Inflating |
|---|---|---|
| As it is | 2.28 MB | 38.3 ms |
| A second table, by value and last digits of the time | 2.24 | 36.9 |
| Always three digits of the time, so that the decoder's branches repeat | 2.44 | 35.4 |
| Always four | 2.70 | 38.8 |

## Forwarding: whole replies, and no relay

The prototype relayed the holder's compressed bytes to the client. But once the client has half of an answer, nobody else can finish it. The two copies of a summary hear
of a write at different moments, so the answer could show a write in some series and not in others, or six members of a top five. A relay can only break
the connection when its holder dies.

So the asker waits for the whole reply, and the reply was made small instead. Parts hold values without their times. They are named by their content, the asker keeps those of
its last answer, and the holder sends each of the others as soon as it is rendered. Bytes that are arriving put off the hedge, and a holder that stops is replaced after 30 ms.
The client gets its first byte about 4 ms later than from a holder, and 10 to 15 ms later when parts have changed.

On the same machines, one run each, the prototype's p99 was 94 ms at 50 queries a second against 94 ms, and 320 ms at 500 against 89 ms.

For the same reason an uncached graph does not start towards the client early. JSON goes series by series, so that would mean evaluating by series. A later
series can still turn out undecided, or fail, after the status has gone. It could save at most the 17 to 25 ms of evaluation.

## Telling a fast link from a slow one

Plain text saves about 30 ms of inflating on loopback or at 10 Gbit/s, and its 15 MB take 200 ms longer at 500 Mbit/s. A gzip stream may hold stored blocks, so the choice need not be made before the
first byte. A large answer starts stored, and turns to deflating when its writes fall behind 2.5 Gbit/s. That also finds a slow client behind a tunnel on loopback. A proxy
that buffers whole responses never pushes back, so it is known by its headers.

Two wrong guesses:

- *2 ms of grace is enough.* At 10 Gbit/s a busy client failed so many trials that one round's p99 was 55 ms. A client that has passed a long trial now gets 15 ms, and p99 is 25 to 28 ms.
- *Limiting unsent bytes makes writes wait.* With the bottleneck at the far end, the congestion window let 2.5 MB of plain text out first. A small send buffer counts
  bytes in flight too, and a trial on those machines then cost 0.4 MB.

## What is left

Between machines p99 is 86 to 94 ms, against a target of 70. The client's processor time for one wide answer there was mostly 50 to 95 ms, as its host got busy, and the answer
mostly took 5 to 15 ms more than that. No format that Grafana asks for is cheaper to decode. With the same client code on one machine, p99 was 49 to 75 ms.
