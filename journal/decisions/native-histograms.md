# One form for native histograms

## The problem

Byte fuzzing had found nothing in native histograms. Valid ones with an unusual layout gave wrong answers and ended nodes:

| Input | Result |
|---|---|
| A leading span of no buckets | A median of 721.6 for 1.419, with error 0; or a panic on every aggregator |
| A first negative observation, or a new bucket | `histogram_fraction` and `changes` differed between summaries and raw |
| A bucket at index 2^31 − 1 | A panic on every engine, again after each restart; or a block that failed its whole reply |
| A zero threshold of NaN | `rate` never returned, on the agent, its stand-in and each raw query |

The first two have one cause. The same observations can be laid out in many ways, and Prometheus's arithmetic tells them apart.
It mostly sees compact ones, since its scraper compacts. But its TSDB pads a sample with the buckets of the others in its chunk, and an agent's store does not.

## Options

Only the last was built. The others fail by argument.

| Option | Why not |
|---|---|
| Compact at the write alone | The TSDB pads afterwards, so the two paths still differ. What is already stored stays dangerous. |
| Pad on agents as the TSDB does | Padding depends on where chunks are cut, which differs between stores and changes on compaction. A past answer would move when a later sample came. |
| Recover from panics, and nothing more | It cannot stop a loop, and it mends no wrong answer. |
| **Compact and check at the write, and at every read** | Chosen. One function, `native.Normalize`, serves Remote Write, scrapes, evaluation and raw queries. |

The price is that an answer can differ from that of a Prometheus server whose chunk happens to be padded. That server does not agree with itself over time.
It also costs raw queries some time. `sum(rate(h[5m]))` over 100 series of 500 histograms, each with 3 of 12 buckets empty, took 33 to 39 ms against 28 to 32.
Over 200,000 floats it took 25 to 28 ms against 21 to 27. Those are three runs each, on one core of a busy machine, from a TSDB in the same process.

Prometheus's `Compact` moves all later buckets for each gap, so `Normalize` has its own linear pass, which a test holds to `Compact`.
Its addition is quadratic in the same way, and we did not replace that. A histogram may have 32,768 buckets in use instead, where a million were let in before.
Clients' usual cap is 160.

A stored histogram that fails the check becomes a marked, empty one inside an evaluation, and its panes are undecided. Failing the summary
would have been simpler, but history would then never complete, and the generation would never be ready. The mark is in the sample, and not beside it,
because memos of long windows keep samples and nothing else.

## The notice about merged bounds

Leaving such panes undecided needs no new format. But bounds change during a deploy, and a fleet's p99 cannot be had from raw. A flag on the whole pane would
show one service's notice on every other's panel. So the flags are in each histogram's cell, in spare bits of its first byte (block version 2).
Where the merge happens below `histogram_quantile` or a join on the agent, there is no such cell, and that pane does go to raw. Below `histogram_count` it does not: Prometheus has no notice there.

## What the property test found

After the changes above, over 1,700 seeds of 40 queries found no further wrong answer of Terrace's, and three in five answers came from summaries alone. Its first run did fail, on `sum(h * 2.5)` and the like, from raw as well.
After a binary operator, Prometheus's range evaluation hands a sum its terms in the order of a Go map. With different zero thresholds, or observations in a bucket
that lies within the zero bucket, its sum depends on that order: it keeps such observations of the first term, and drops those of the others. So Prometheus has
no one answer there. Summaries leave those panes undecided, and the test compares such queries on such seeds only where summaries answered.
A later failure was the test's own: a subquery at the start of one seed's slot of time reached the seed before, whose samples the oracle had not been given.

## Other ways to end a node

A stand-in selected its sources with one regular expression, which panicked when it did not compile. A cap on bytes is not enough, since names that are each
a prefix of the next nest too deeply. The list is halved until each part compiles.

Go cannot recover from running out of memory, so two kinds of query are refused from their text. Three nested `label_join` calls of 1,000 labels each ask for
a billion times a label's length. And Go limits each regular expression to 128 MiB, which 3 kB of text can reach, but a query may have hundreds.
