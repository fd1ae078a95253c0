# Blocks in a bucket

## The problem

The log store keeps weeks of samples in a bucket, with no local copy. Prometheus's writer needs a head, and its reader mapped files. Its chunks also change what they hold: histograms are padded, and staleness markers change type.

## The format

A prototype compared these on 435 million samples, a day of 40 simulated hosts.

| Format | To build, ns a sample | Bytes a sample | Verdict |
|---|---|---|---|
| TSDB blocks through a head | 357 | 2.89 | 1,707 MiB to build |
| **TSDB blocks with no head** | 127 | 2.75 | 380 MiB, and promtool reads them |
| Parquet, by parquet-common | 414 more | 2.24 | Did not compile against this Prometheus |
| Agents' segments | 169 | 2.55 | No index: 979 GETs for one metric, against 36 |
| Pages of our own | 97 | 1.25 | The smallest, but a new codec for the only copy of the data. Worth a second look. |

## Exact histograms

A chunk ends wherever the type or the buckets change, so a sample is read as it was written. `BenchmarkHistogramChunks` gives the price, in bytes a sample.

| Series | Exact | Padded | Padded, as floats |
|---|---|---|---|
| An old counter | 28.0 | 28.0 | 36.8 |
| A counter that gains buckets | 28.1 | 26.5 | 34.6 |
| A gauge whose buckets come and go | 49.7 | 30.4 | 45.8 |

Only gauges pay much. Whole counts go into integer chunks, which for counters saves more than exactness costs.

## Reading by ranges

The reader fetches pages of 16 KiB, and checks each against a chain of checksums that starts in the log. `BenchmarkRead` has 100,000 series for two hours in a folder. These are milliseconds, from one short run on an overloaded machine.

| Read | Prometheus's reader | Ours, cached | Ours, with an empty cache |
|---|---|---|---|
| One series | 0.025 | 0.036 | 0.74 |
| One metric | 4.9 | 4.8 | 6.5 |
| One host | 8.6 | 9.0 | 15.6 |
| A quarter of all | 495 | 481 | 458 |
| List all series | 205 | 97 | 106 |
| A label's values, for one metric | 0.55 | 0.25 | 0.67 |

In that run, writing half-hour blocks took 205 ns and 2.96 bytes a sample. Merging four took 36 ns, and left 2.79 bytes.
