# A new plan's history, on one machine

## Why

On 40,000 agents a day's plan had 52% of its history after 33 minutes. The rehearsal on one machine had shown none of the causes.
It had 12 shards of a few agents each, on loopback, where the store is no distance away and `--history-rate` does not apply.
The rows `far` and `scaled` of [the comparison](../../test/fleet/compare/README.md#history-over-distance) add those three things.

## How the rig is built, and what else was tried

| Need | Tried | Kept |
|---|---|---|
| Delay between sites | A sleep in each call, in a prototype. That is a switch in the product, and hides handshakes and TCP's windows. `tc netem`, which the kernel here lacks. A relay in front of each node, which cannot tell which site is calling. | A network namespace for each site, with a TUN device. The rig carries the packets, and holds each for its link's delay. |
| 375 agents for each aggregator | Real ones need 2,200 core-seconds for a day in one region. The prototype simulated them inside the aggregator. | One outside process for each region, which speaks the protocols. So earlier releases can be timed too. |
| Answers that can be checked | | A simulated source has each of the plan's metrics, with only staleness markers. It is asked for everything, and its blank panes are right. |

The outside agents cost the aggregator more than the prototype's did, and rightly: a TLS call each, live pulls, and the limit of 2,000 calls a second.
Nobody sets how often a reply needs the store's confirmation any more. It follows from real writes.

The prototype also shrank caches and batches to its small panes. No flag does that, so `scaled` shrinks only `--history-rate`.
It therefore does not show an aggregator's cache overflowing, nor the cost of merging 125 full replies.

## Before the redesign

One run each, with seed 7, on 4 cores of a busy machine. The two runs of `far` shared those cores. Core-seconds include live work meanwhile.

| | Day graphs | Every step | Calls to an agent | Into the fullest engine | A real agent | Aggregators | Engines | Store |
|---|---|---|---|---|---|---|---|---|
| `far`, fa30e3c4 | 88 s | 372 s | 427 | 46 MB | 5.7 core-s | 121 | 48 | 36 |
| `far`, 587fd8c6 | 93 s | 378 s | 427 | 46 MB | 5.8 | 121 | 49 | 37 |
| `scaled`, fa30e3c4 | 139 s | 560 s | 504 | 330 MB | 6.9 | 535 | 113 | 167 |
| The prototype's deep shape, fa30e3c4 | 128 s | 456 s | 443 | | | | | |
| Its scaled shape, fa30e3c4 | 172 s | Over 720 s | 515 | 326 MB | 5.9 | | | |

So the rig shows the bound that the fleet showed. In `far` the aggregator used a third of a core, and waited for the store.

All 1,219 answers of `scaled` were checked, and were right. In each run of `far` one of 872 was refused: the load then demanded summaries,
and a quantile over four hosts had too wide a bound. The load now lets such a step come from raw samples.
