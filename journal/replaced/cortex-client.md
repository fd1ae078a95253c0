**Replaced.** This entry is about a mechanism that is gone. Its subject: markers, claims, leases, etcd, Cortex and the embedded store.

# Knowing what Cortex holds

## The problem

Summaries must hold exactly the samples that the raw store holds. Remote Write does not say which those are. After a 400,
Cortex has kept the good part and names only the first error, while Prometheus has kept nothing. Cortex also answers 200 to a late
sample that conflicts.

## Options

1. **Parse the error.** It names one sample, and its wording is no interface.
2. **Read everything back.** Exact, but it doubles the load of 5 million samples a second.
3. **Read only when in doubt.** Chosen. The client remembers each series' newest time. A write past it cannot conflict
   unseen, unless a second writer races with it. Any other is compared *before* it is sent, because once a store holds two
   values it may show either. After a 400 the client reads back, and halves what is missing.

Wording is used for one thing: a 400 about a limit on series is treated as a failure to retry, not as a refusal.

There is no standard sign that a store has restarted, and behind a load balancer a start time means little. So the client
offers a check that acknowledged markers still exist. It is sound for a store with one log. With sharding it misses a loss
that spares the marker's ingesters.

## What the real Cortex did

The same seeded writes go to an in-memory model and to three replicas. Two failures took down every replica at once.

- **A float staleness marker among late histograms.** Reads repeated samples, and a killed ingester could not start:
  "chunk maxT is less than minT". The first guess was that Cortex appends a request's floats before its histograms.
  Sending them apart did not help. Driving its TSDB (Prometheus 0.308) directly gave the cause, which is the merging of
  late chunks of mixed types:

  | Staleness markers | Seeds with a disordered chunk, of 40, in 0.308 | In 0.316 |
  |---|---|---|
  | None | 0 | 0 |
  | Floats | 31 | 0 |
  | Histograms | 0 | 0 |

- **A float histogram with a count of zero.** The fix above sent markers as such, and every ingester panicked: Cortex tells
  the two forms apart by `count > 0`. Terrace carries all histograms as floats, so any empty histogram would have done
  the same. Whole histograms now go out as integers.

One more came from reading its source, and has no test. An ingester drops an uploaded block by the age of its samples, so a
block of day-old samples would vanish from reads until store gateways discover it. The configuration keeps blocks on
ingesters for longer than the out-of-order window.

## Two writers, and the agent's read-back

The client reads before it writes, and the agent reads old samples back afterwards. The second read looked redundant. A test on Cortex showed
that neither was enough. One client wrote a series up to t0, and a second wrote t1 and t2. The first then sent another value for t1. That was newer than its own
last sample, so it did not read. Cortex answered 200, and from then on showed the new value in place of the acknowledged one. A read-back would have seen no conflict.

The client now reads first for any sample over a minute old, which costs a load of history one more read for each request. The read-back stays, for
a value that the other writer stores between the first read and the write. Reading before every live write would close the last minute, at the price of a
query for each scrape of the fleet.

Most of these reads were later found to be needless for an agent with a whole copy: see [cortex-load.md](cortex-load.md).
