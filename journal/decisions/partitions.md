# Splitting a summary

## Problem

A summary was one table, whole on one engine. A p99 by service, region and route needed 10 GiB there, however many engines there were.
`Parts` made a pull smaller and nothing else. Each of up to 64 parts had the agent read its whole input again, and 250,000 pairs on one agent were not ready after 8 minutes.

## A partition has a key of its own (8d28bcc)

`Plan.Summary` returns a partition as a summary, so ledgers, shelves, holders, copying and status needed almost no change. Plans of earlier releases have parts and no label.
Those are pulled in partitions and held whole, so their saved panes open as they are.

The calls for panes and holdings have new names. We first meant to keep them, since a block names its partition and a wrong one is refused. But an empty result carries no block:
an old aggregator would have answered for part 0, and its blank span would have passed for any partition's.

## Where to split

| Option | For | Against |
|---|---|---|
| Agents split everything | One path | Most hosts run five services, so most of 64 results are empty. We counted 256 bytes of an aggregator's cache for each: 41 MB a pane for 250 agents and ten summaries. Each engine would also cause a scan. Argued, not built. |
| The shard's aggregator splits its merged pane | Agents do exactly what they did, once for all engines | One agent's and one shard's pane must fit |
| Agents split only when it does not | 250,000 groups take 35 MB to build, and an agent's generation has 12 MiB | Several scans |

The last two are both built, and the planner takes the first of them that fits.

**One scan is not reached on such an agent.** It skips another partition's series before decoding, and makes as many partitions in a call as fit. We guessed 0.1 µs for a skipped series.
It takes about 0.4, for walking the keys of several segments, and the planner's constant is still the guess. A single scan needs the output to leave memory as it is made.

Three top-20 panels (5m, 1h, 24h) over 250,000 pairs on one default agent, with five minutes of samples. The machine was shared, with a load of 50 to 400 on 32 cores, so these are single runs that show what was wrong, and no more.

| Change | What we saw before it |
|---|---|
| Dense HyperLogLogs in measuring (0b3aaa4) | Measuring took 19.7 s, of which 13 went to sorting sparse ones. That is past the 15 s allowed, so the plan was admitted with no sizes, and five generations followed. It now takes 6.6 s. |
| History sized by history (4965695) | A live pane comes with all its keys, so an empty day looked like 36 batches, each with a scan for every partition. |
| No early stand-in for such calls (4965695) | After 2 s the aggregator raced the agent, and took 1.8 cores of the raw store for nothing. |
| A call may use the whole generation's memory (2c63571) | With 6 MiB a scan made two partitions of 16. |

With all four, that plan serves every step after 105 s, and its day graphs take 3 to 7 ms. With a pooled p99 as well it is refused, for 13 MiB of the agent's 12.

## Reading across partitions

A holder returns a table: final values if the read keeps the label, and partial sums or sketches if not. It also takes `histogram_quantile`, which is the one operator that shrinks a table tenfold.
Shipping whole subexpressions would gain a factor of two on ratios, and needs the rule for ties and notices' positions on the wire, so it is not built.
Forwarding a whole query stays as a second way to read another engine. It moves only changed text, which is what the wide graphs rest on.

**Half a write.** Two engines never pull together. A value from one partition needs nothing new, as a bundle's like-numbered partitions share a pull.
A value from several is served only from panes that a round found untouched. We considered a fingerprint of the writes in each pane. It would show agreement a round sooner,
but on a fleet with 1% of hosts late the newest panes would seldom agree at all.

We first left summaries that agents split out of bundles, as parts had been. The history checker then found a planned ratio of two of them going back 45 s after late writes (1e3c709).
It also found wide answers counting the hosts that were behind a round earlier: another engine's `as_of` can be a few milliseconds before this one's.

## Leaders for quantiles and counts (bababd7)

An engine finishes each partition of a pane as it arrives, and keeps the best of the candidates. Leaders stay whole on two engines: spread out, a day's graph would read 20 candidates from each of 64 partitions at every step.
At first they were pulled apart from the summary that has all the groups. That doubled the aggregators' memory, and the planner dropped the single groups of a 3,000,000-bucket p99. They are now made from its panes (0ca82ff).
`quantile_over_time_by` has no leaders, as its window spans panes.

`go test ./test/conformance -run - -bench Cascade`: 250,000 pairs, a day at one minute, from an engine's files in the page cache to the rendered answer, with no cached results. The panes are made up, so it says nothing of keeping up.

| Top 20 | Count | 20 worst classic p99s | One group |
|---|---|---|---|
| 6.3 ms | 1.4 ms | 6.9 ms | 5.1 ms |

On running clusters with a day of samples, the first request took:

| | At 786a945 | Without leaders | With them |
|---|---|---|---|
| The 20 worst p99s of 36,000 sketches | 422 | 3,090 ms | 36 ms |
| A count of 40,000 shippers | 422 | 1,378 ms | 5 ms |

The middle column is why leaders are kept from 5,000 groups, and not 50,000 (acf1304). These are single runs on the shared machine. The release's refusals were recorded earlier, with the same data.

## What it costs the wide graphs

    go run ./test/compare run links --no-peers --against OLD_BINARY --loads 500 --rounds 2 --hosts 64 --seed 2728

Against 3e0808c, in turn on the shared machine, with 64 thin hosts: p99 21.2 and 22.6 ms for 22.0 and 22.8, on 1.22 and 1.13 cores for 0.96. All 14,910 answers of each passed.
That compares whole builds, and summaries this small stay whole. A wide graph of a split summary has not been timed.
