# One memory account in each node

**Problem.** `--memory` covered summaries, and everything else had a cap of its own or none. With a budget of 512 MiB, 400 clients that
stopped reading took an engine to 2,462 MiB while status showed 23. One `count_values` over 360,000 samples, inside every limit, took it past 8 GiB.
Nothing limited the embedded store's series or an agent's sources.

## Count requests, measure the rest

| Option | Result |
|---|---|
| Count everything | Not built. The TSDB, etcd and the Prometheus engine allocate where we cannot count, and each new cache would be one more place to forget. |
| Only measure, and end the largest request when the heap is full | Tried for unfinished headers, 400 of 900 KiB. The node died before a collection saw them. It stays as the last resort. |
| Charge requests before they allocate, and take the rest from the live heap after each collection | Chosen |

A charge may be ahead of its allocation, so a collection only brackets the kept memory: between live less the charges, and live.
Taking the lower end would let a query that has yet to allocate hide the panes. Taking the upper end counts requests twice. The account
keeps its earlier figure while that is in the bracket.

No request waits for another's memory. A request that waited would hold its turn and what it already has, and two of them could wait for each other.
Writes keep a queue of one second, since a sender would rather wait than retry, and merges keep the rule by which summaries borrow. Both are charged too.

## What a query creates

The Prometheus engine counts points. It does not count labels or series, and it gives each series that an operator makes room for every step.
With 2,000 series of one sample each, over 200 steps:

| Query | Allocated, MiB | Charged, MiB |
|---|---|---|
| `pods` | 0.8 | 8.3 |
| `pods > 0` | 7.8 | 15 |
| `sum by (pod) (pods)` | 8.1 | 15 |
| `sum by (pod) (pods) / sum by (pod) (pods)` | 18 | 23 |

The charge is worked out from the tree and the series that each selector has fetched. A selector is charged as if its series were dense, up to the limit on points,
since its samples are not yet decoded. The first guess was that filters and aggregations could be capped the same way. They cannot: both make room for every step.
So an aggregation over one selector has its groups counted, which keeps `sum by (service)` over many short-lived pods cheap. Only `count_values` needs a hidden
function in the tree, because its series depend on values. Around every operator, such a function would have copied every operand.

An aggregation above a join has no count of its groups. It was first charged only up to the limit on points, which left a way past the ceiling. It is now taken to
make a group of each series. That costs little: the join beneath it is charged as much, and a dense query of that size fails on its points anyway.
Through a label function the groups are still counted, by the labels that the function reads.

## What failed under the kernel's cap

`RLIMIT_DATA` counts address space, which is stricter than a container's limit on resident memory.

| Failure | Cause | Change |
|---|---|---|
| Nodes died at 176 MiB resident of 320 | With cgo each thread maps a stack of 8 MiB. Two older tests of limits died the same way. | The tests start nodes with small stacks. |
| Died at 290 of 320 | The collector's limit was 15/16 of the ceiling, and the heap has gaps. | An eighth, up to 64 MiB, is set aside first. |
| Died at 256 of 320, one run in two | Long headers need large buffers, which do not fit the gaps of a full heap. | They are charged 32 times their size, so a few get in at once. |

Working memory was at first planned for guessed sizes too. That kept a join of two metrics with no data off the agents, so now only measured or declared series count.

Two of these tests later failed once each on a very busy machine. To make that happen, 32 threads of each node were pinned to 3 cores, with three clusters at a time.

| Finding | Cause | Change |
|---|---|---|
| With stalled readers the engine died in 1 run of 5, and in 4 of 6 with six clusters | Up to 64 queries read their tables at once, and each was charged only afterwards. A starved machine widens that window. | A read is charged before it decodes. |
| Once unplanned queries ran on the agents, the aggregator died in 5 runs of 6 | Starved agents got stand-ins, twelve at once. An evaluation had a budget of its own, which the account only measured. | Evaluations are charged as they grow, on agents too. |
| With large writes, an agent at 104 to 128 MiB resident came within 9 to 27 MiB of its cap of 160 MiB of address space | Threads, the collector's tables and gaps take about 30 MiB in any process, and an eighth of 160 is 20. The abort that was seen is what a process gets when it cannot map a new thread's stack. It did not recur in 11 runs, so this is by inference. | At least 32 MiB is set aside, up to a quarter of the ceiling. |
| By reading | Go's limit is soft: its collector takes at most half of the processor, and then lets the heap grow. | Every MiB of charges, a request looks at the heap, and waits for a collection if garbage has its room. |

With all of these, both tests passed 4 runs of 4, pinned to 6 cores of a machine whose load was 100 to 290. One step earlier, on 3 such cores, the 24 large writes
were not all taken within the test's patience in 3 runs of 3. Waiting writes were then decoded before they knew that they had too little room, which was mended; that run was not repeated on 3 cores.

## What outlives requests

| Data | Options | Choice |
|---|---|---|
| The fleet's sources | One limit for the fleet, from the smallest aggregator or engine; or a limit on each node | Each node. With one limit, an aggregator with a low ceiling would have new hosts' writes dropped everywhere, to protect a cache. Only the controller refuses writes. |
| A scraped page | Reserve the job's limit for each scrape; or count bytes as they arrive | Count. Reserving lets six dead targets hold all the memory for their time-outs. [Where they are counted](#counting-a-scraped-page) matters too. |
| The raw store's log | Replay in parts; or refuse to start | Refuse, and name the ceiling that is needed. The TSDB has no partial replay, and being killed in a loop says nothing. |

## Counting a scraped page

Prometheus's loop takes a dialer, and has no hook above it. Pages were first counted on the connection and asked for plain. That missed an exporter that compresses unasked, and HTTP/2,
whose window updates looked like the next request. It also replaced the dialer of targets on Unix sockets, which then could not be scraped.

| Option | Verdict |
|---|---|
| Turn HTTP/2 off, and look for gzip in the bytes | Not built. TLS hides them. |
| Charge each byte as the 1,032 that it could inflate to | Not built. A few ordinary pages at once would be refused. |
| Connect the loop to a relay in the process, which fetches with the job's client and passes the page on plain | Chosen. |

One run each, 45 s on loopback, a ceiling of 256 MiB, with the store down and the machine at a load of 75. Forty targets sent a gzip page of 28 MiB every 5 s: the agent peaked at 243 MiB before, and 180 MiB after.
A plain page of 1,500 series took 7.0 ms of the processor before, and 7.3 ms after.

## An agent's default ceiling

It is 1 GiB, which is what the largest write within the limits takes. It was lowered to 256 MiB in 90caf35, on the guess that no sender goes far past Prometheus's
2,000 samples a request. The long tests of 250,000 groups and of churn peak at 89 MiB under that. But a backfill of 60,000 native histograms, 6 MB as sent, then got a 413,
and senders drop what gets one. So did any write of over 790,000 samples, and series past 200,000 got a 429. The release took all of these.

| Option | Verdict |
|---|---|
| Charge a histogram three times its size, where it is now nine | Not built. By arithmetic that write would take 130 MiB and fit, but 5 million floats would not. |
| Store a large write in slices | Not built. Readers would see half a write, and a body at the limits is 160 MiB before it is decoded. |
| Lower the stated limits | Senders that work today would lose samples. |
| 1 GiB again | Chosen. A ceiling reserves nothing, and the collector still keeps an agent near its summary memory plus 44 MiB. |

## Figures

On a shared 32-core AMD EPYC, with other work running.

| Case | Before | After |
|---|---|---|
| 400 stalled readers, engine with a ceiling of 832 MiB | 2,462 MiB | 709 MiB, with 684 in status |
| That `count_values` | Over 8 GiB | A 503 within a second, at 16 MiB |
| 1,000 new source names a request, one agent | 503s from 183,000 | No 503 up to 240,000, where the run ended: 1.1 s a request, and a peak of 566 MiB |
| 500 series over 6 hours, one wide graph in 55 requests, 2,750 requests in turn to each build: median of three rounds, ms | 0.95, 0.79, 0.81 | 1.02, 0.87, 0.87 |
| Their p99. A second cluster of the earlier build gave 8.5, 7.7 and 7.7. | 8.4, 7.9, 7.5 | 9.0, 8.1, 7.5 |

The account's own work is 4 µs a request (`go test ./internal/platform/node -bench Charged`). The rest of the 0.06 ms was not found. Setting the write deadline once
a request, and not around each write, did not remove it.

An agent still remembers each source for 51 hours, because its aggregator asks for that source's history until then. One that it forgot would be refilled from the raw store at the next call.
