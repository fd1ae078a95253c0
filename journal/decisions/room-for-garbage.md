# The memory of aggregators and raw nodes

Figures are of builds that ran side by side, [as for the calls](one-call-for-all-classes.md). MiB is the peak of private memory in a window, and ms is processor time for a host and minute.

## Problem

Those two roles had 294 of the fleet's 306 GiB, and half of that was the collector's room for garbage.
A raw node's heap is mostly bytes. An aggregator's was not: with 100 hosts, 95 of its 176 live MiB were the agents' own recent panes, in about seven objects each, and collecting took 16% of its time.

## Each change's own gain

| Change | Hosts | MiB | ms | Verdict |
|---|---|---|---|---|
| Raw node: garbage gets the room that the node fills in 10 s, from a quarter of the heap to all of it | 500 | 495 to 399 | 10.2 to 10.5 | Kept. The heap's goal went from 422 to 278 MiB. |
| The same for an aggregator, which then settled at half | 120 | 363 to 294 | 27.8 to 39.6 | Not taken |
| A cached pane in three objects, and not seven | 120 | 358 to 340 | 31.2 to 29.8 | Kept, though it is within the noise. That build also counted shared keys once. |
| [One sum of the punctual hosts](a-cohort-of-punctual-hosts.md) for every plan, and none of their own panes | 90 | 270 to 136 | 27.3 to 23.8 | Kept |
| The same under uneven lateness | 80 | 237 to 112 | 17 to 16 | **Agents took 9% more:** 51 to 56 ms |

In the last row, 2 to 5 hosts were held every 20 s for 15 to 45 s, and an agent was paused. All 606 answers of each build were right, and 19.3 and 19.6 s behind at p99.
That is the price: a host's first late writes have its whole shard evaluate those panes again.

A fixed quarter would have made a raw node collect four times as often during a backlog or a rollout. Following the rate leaves those as they were. That was not timed.

## Wrong guesses

- **"Keep the agents' panes as bytes."** Decoding a reply was 4% of an aggregator, and a late host has each pane merged about seven times more. By arithmetic that would add a quarter. It was not built.
- **"Fewer objects will make a tighter collector cheap."** It moved little. Not keeping the panes at all did.
- **"A cohort gains nothing for the 50 panels."** An earlier trial had found no gain, so cohorts began at 256 summaries. Measured again on the present design, it halved the aggregator.

## What is left

The raw node's tail is bytes already, and was not changed. Its series and dictionaries were not made leaner. An aggregator still keeps 12 minutes of merged panes, and as much garbage again.
