# Trying the new history against raw samples

**Done by** a model that wrote none of the code, with a checker of its own that uses only the commands and the HTTP API. **It found no wrong answer.**
The checker is a rough script, and is not in the repository.

## Method

Each of 8 or 12 hosts had about 25 series and 25.5 hours of history, at 30 s. They had counters that reset, gauges of both signs, NaN and infinities, classic histograms, native ones of three schemas,
sparse series and pods that end. One host also had an HA pair. The 36 queries took in sums, counts, extremes, deviations, rankings, both kinds of quantile, long increases, a join and an offset.

A run had three stages. Each ended with `terrace wait`, and a check of every query.

1. Install the plan, with 150 to 250 half hours of single metrics held back.
2. For 200 or 240 s, send some of those late, and ask at random, while rollouts and faults follow each other.
   A node is killed, stopped or paused. An aggregator's or an engine's disk is filled, emptied, damaged or put back by 12 s, or an agent's is emptied.
3. Make a backup, send more late samples, begin a rollout, stop all nodes and restore.

In three runs, engines were emptied in place of most rollouts, so that history had to come from the aggregators' files. There the agents' disks were lost at the restore, so that those files had writes which the store had not.

There were two checks.

- An answer from summaries must equal that of `source=store`, within its stated bound. It is skipped if its `as_of` is before a late write of its metric. Rankings are compared by their values alone.
- One more metric gets only late samples of 1. Each step's sum must have all that were acknowledged before `as_of`, and none that were not sent. That needs no reference from Terrace.

Both can fail. With the first ignoring `as_of`, and the second adding 5 s to it, each reported wrong answers within 30 s.

## Runs

| Build | What it adds | Regions | On a folder | On MinIO |
|---|---|---|---|---|
| 9128a9b8 | Confirming beside the calls | 1 | 1 | 1 |
| 6946f752 | Each evaluation on a shard's disk | 1 | 2 | 1 |
| 4d84b8eb | Swaths | 1 | 2 | 1 |
| d6697115 | More calls at once. Roots need several regions, so these runs were their first. | 4 | 2 | 1 |
| 73a06dd5 | Agents open their links. | 4 | 1 | 1 |

The 13 runs compared 18,790 answers with 20.8 million points, and checked `as_of` in 15,553 more. They had about 290 faults, and engines were emptied 26 more times.
No node ended by itself, and `terrace wait` took at most 28 s. Another 632 requests were refused or came from raw during the faults. Two sums over the infinities and NaN were nearly never served from summaries.

## Not tried

- More than 12 hosts, delay between regions, or summaries that are split into partitions. A rollout here takes seconds, so many faults missed it.
- Faults on the builds after 73a06dd5. Three runs on b8a2c253 passed their first stage, and were stopped before the second had ended.
- A full disk under the store or an agent.
