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

Nothing waits for memory. A request that waited would hold its turn and what it already has, and two of them could wait for each other.
Writes keep their queue of 128 MiB, since a sender would rather wait than retry, and merges keep the rule by which summaries borrow. Both are charged too.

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

An aggregation above a join has no count of its groups, and is [taken to merge nothing](../bugs/overload/memory-that-was-only-measured.md).

## What failed under the kernel's cap

`RLIMIT_DATA` counts address space, which is stricter than a container's limit on resident memory.

| Failure | Cause | Change |
|---|---|---|
| Nodes died at 176 MiB resident of 320 | With cgo each thread maps a stack of 8 MiB. Two older tests of limits died the same way. | The tests start nodes with small stacks. |
| Died at 290 of 320 | The collector's limit was 15/16 of the ceiling, and the heap has gaps. | An eighth, up to 64 MiB, is set aside first. |
| Died at 256 of 320, one run in two | Long headers need large buffers, which do not fit the gaps of a full heap. | They are charged 32 times their size, so a few get in at once. |

Working memory was at first planned for guessed sizes too. That kept a join of two metrics with no data off the agents, so now only measured or declared series count.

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
