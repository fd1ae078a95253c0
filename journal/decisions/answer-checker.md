# Checking every answer while writes are in flight

## The problem

A timed answer counts only if it is right, so every one must be checked. Two things make that hard.

**Cost.** Three minutes at 3,000 queries a minute is 9,000 answers. One fleet-wide instant p99 over 250 hosts takes
Prometheus seconds, and most answers are ranges.

**No single right answer.** An answer must reflect writes acknowledged before its `as_of`, and may reflect any sent before
it ended. With late hosts and paused agents, that doubt sits on the newest points, which is where the bugs will be.

## Options

| Option | Why not, or why |
|---|---|
| Compare with `source=raw` | Trusts Terrace's write path, and the two answers see different writes. Not built. |
| Keep a second TSDB and run each query in it | Hours of CPU by the figures above, and only one state of the data. The checker's own tests use it as their oracle. |
| Skip points in doubt | Leaves a late host's last two minutes unchecked. Not built. |
| Try every allowed state | Exponential in the hosts in doubt. A full fleet has 400 late ones. Not built. |
| The engine on one host at a time, intervals above | Chosen. |

The options that were not built were rejected by this reasoning, and have no measurements.

## The design

Samples are a pure function of seed, host and scrape. A counter is the floor of a rising function of time, read at a
random point between this scrape and the next, so it is noisy, never falls, and needs no earlier sample. A host sends one
batch at a time, so what an answer may see of it is a run of scrapes with an end between two known places. The record is three
integers a batch.

A query is cut at its innermost aggregations. The Prometheus engine evaluates each such leaf on each host once for each
time that any answer needs. Hosts that all those answers had to see in full are folded into one total. The others keep one
result for each possible end. An answer's value is the total plus the hull of the results it is allowed.

The 9,000 answers have 1,399 distinct leaves. Computing all of their points took 165 s of CPU, 21 s on 8 cores, in 860 MB.
87% of that is inside the Prometheus engine, so there is little to gain without giving up the oracle.
The fleet totals of 40,000 hosts, on the five newest steps of each answer, took 637 s of CPU in 1.1 GB.
Leaves now share their evaluations: see [Checking at fleet size](checking-at-fleet-size.md).

**`histogram_quantile` cannot take an interval for each bucket.** p99 turns on the last 1% of a count, and one scrape in doubt
can move all buckets by more than that. They move together, though. The quantile is where `count(x) - q*total` crosses zero,
and that is a sum over hosts, so it is bounded host by host. With a third of 12 hosts one scrape in doubt, a p99 that is 2% off
is still caught. The same form handles a rank that lands exactly on a bucket's edge, where the order of a float sum picks
between two distant answers: roundoff widens the difference, and both are accepted.

Summed bucket rates are not always monotonic, because `rate` limits each young counter's extrapolation separately.
Prometheus then raises each bucket to the largest before it, and the bound has to do the same.

## How far to trust it

The part above the leaves is a second, small implementation of PromQL, which is the design's main cost. Three things hold it to the first.

- Each check runs 30 whole queries in the plain engine, on a random allowed state, and fails if it would reject one.
- Tests feed Prometheus's own receiver and TSDB over HTTP. All 50 panels are accepted, and each is rejected when one random
  point is off by one part in 10,000.
- Tests plant a corrupted, missing and doubled series, a missed repair, a false bound and a stale answer.

A query with no rule fails the run. It is never passed unseen.

What it cannot see: an error smaller than the doubt at a point in doubt, and a scrape in flight that is only partly
reflected, where that stays inside the hull. Where it does not, as with a torn histogram, the answer is called wrong.
