**Replaced.** This entry is about a mechanism that is gone. Its subject: the embedded store.

# A store at its series limit came to refuse everything, and gave 429s below it

Found by the independent checks of overload and of the write path.

## How it showed

| Load on a store of 256 MiB | Outcome |
|---|---|
| New series until the 429, and then only their ordinary samples | From about the 35th scrape, every write and read got 503, for good. |
| 96,000 late histograms | The same, far below the limit. |
| A backlog of late samples | Other senders' new series got 429, which Prometheus drops. A retry succeeded. |
| A repeat of acknowledged history, at the limit | 429, with every sample in the store. |

## Cause

Series were admitted while the heap was under half of the ceiling. A reservation for growth lasted only until the next collection, so they were admitted at their size at birth.
Anything else on the heap passed for series. Late samples, which wait decoded, moved to disk by their number and not their size. And admission looked only in the head, before it looked for repeats.

## Fix

The ceiling is divided into shares, and each is counted.

- **Series** are counted as the TSDB makes and deletes them, at their full-grown size. We measured 820 bytes at birth and 2,400 with a full chunk of random values, for 110 bytes of labels.
  A gauge histogram of 160 random buckets reached about 26,000.
- **A 429** needs the series that will stay to fill that share. One with only late samples leaves at the next move, so if those are in the way the answer is a 503, and a move starts.
  Repeats are dropped before admission. Our first version compared only the series that it had turned away. The repeats then took all the room at each retry, and a large load never ended.
- **Late samples** are counted in bytes, chunk by chunk. A move starts at half of their share. When it is full, a late write waits up to 3 s and then gets a 503.
- The head's full chunks go to disk within a second while a backlog fills them. Doing so every second regardless made a failing disk end the process sooner, which a test caught.
- A read of markers counts as a write does, so queries cannot starve an agent's checks.

## Tests and cost

`TestSeriesAreAdmittedByCount`, `TestARepeatIsTakenAtTheSeriesLimit`, `TestHistoryOfMoreSeriesThanFitIsTakenByRetrying` and `TestLateHistogramsStayWithinTheirShare`.
The script for late histograms no longer fits in its store, so we ran a copy with fewer series and more late samples.

About a third as many series fit: 53,000 in 256 MiB, where 154,000 were admitted.

In two runs each of `BenchmarkWrite` on 4 busy cores, with the round's other changes to the store, live writes were 3 to 7% slower, and history 7 to 9%.

## A store that is overfull all the same

An earlier version may have filled it, its ceiling may have been lowered, or its histograms may have gained many buckets. It opens, and its series go on while they fit.
If for 15 s they are past their share and keep queries out too, nothing would ever free memory. The store then moves its whole head to a block, which ends every series, and admits them afresh.
Writes wait meanwhile, and older samples are late from then on. Which series get the 429s afterwards is a matter of who comes first, but the alternative was a 503 for all.

We let 3e0808c wedge a store of 256 MiB with 160,000 series, and started the new version on it. It shed them once, and took the remaining 80 scrapes.
`TestAnOverfullStoreShedsItsSeriesAndKeepsTheirSamples` shows that no sample is lost or replaced.
