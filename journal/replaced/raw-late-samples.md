**Replaced.** This entry is about a mechanism that is gone. Its subject: markers, claims, leases, etcd, Cortex and the embedded store.

# Loading history into the raw store

## The problem

Markers keep the TSDB's head at the present, so all history arrives out of order. The TSDB does not compare a late sample
with what it holds: it keeps both values, and a query shows either. An agent and the store could then disagree for good.

## Conflicts

Writers of one host take turns. A series whose samples follow its newest goes straight in. Any other is compared with
the store first, with one selector for each host rather than for each series. That read also finds the free time on
each side of the write, which is remembered, so a load that walks forwards reads once and not for every request.
Reading for every request was not measured.

## Speed

8 hosts of 1,500 series loaded 72 million samples, on 8 cores of a busy machine, with the clients in the same process.

| Version | CPU | Samples/s |
|---|---|---|
| c5064c0 | 132 s | 2.5 million |
| 734c583 | 74 s | 5.0 million |

The guess was that sorted inserts and double logging would dominate. In fact 47 s went to one histogram, in which the TSDB
records how late each sample is, and whose counters all cores fought over. There is no option for it, so the store
replaces that private field by reflection. A test fails if an upgrade moves the field, and then only speed is lost.
Between the two runs the client also changed to Snappy's faster encoder; the slower one had taken 6 s in all.

The TSDB moves late samples to blocks only every two hours. The store does so after 25 million, or at a pause. At the
first setting, 100 million, a load of 141 million peaked at 1.3 GB resident, and [a start was slow](raw-beside-prometheus.md#a-start-after-a-kill).

## Decoding

Generated protobuf types allocate for each label and sample before any limit can be checked. For one scrape of 1,500 series:

| Decoder | Time | Garbage | Allocations |
|---|---|---|---|
| Generated types, decoding only | 4.0 ms | 2.9 MB | 22,517 |
| Walking the message in place, with validation and merging | 1.8 ms | 0.38 MB | 1,544 |

Both are in `BenchmarkReceive`.
