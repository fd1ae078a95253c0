# What a rollout costs an aggregator

## Problem

After a day was loaded, summaries [took 57 to 72 s](targets-of-the-switch.md) to be ready, where 8b12857 took 3 to 8. The aims were also 0.4 core-seconds of an aggregator for a host's day,
10 ms for its minute, and 300 MiB for 250 hosts. **All three are missed.** The idle machine was not to be had, so every run here had a load of 60 to 200.

## Why summaries were ready later

24 thin hosts with 25 hours on 8 agents, one aggregator and one engine over loopback, in turn.

| | Loading, s | Ready after that, s | The aggregator, core-seconds in all |
|---|---|---|---|
| 8b12857 | 37, 18, 19 | 4, 12, 12 | 9.8, 9.6, 11.1 |
| With the first three changes below | 13, 11, 6 | 22, 23, 16 | 24.6, 28.6, 25.7 |
| With the fourth too, one later run | 5 | 11 | 18.3 |

There are two causes. The old store loaded so slowly that most panes were built meanwhile, and the new one has finished before the second round.
And each shard's panes are now merged again in the region, compressed and archived. That goes by shards, and a small cluster has four of a few hosts each.

## Changes

| Change | By itself |
|---|---|
| A withheld reply was packed just to state its size, and then again. Its size is now estimated. | Packing was 6.0 of 16.9 core-seconds, for 64 full hosts' three hours. This saves half of that, by arithmetic. |
| Results have a code of their own, in place of CBOR within CBOR. | 5% of a steady minute's profile was the inner decoding. |
| Merged panes are cached for 12 minutes, and not two hours. History goes after two, and a reply shrinks to the panes that are left of it. | 493 and 519 MiB, beside 8b12857's 882 and 884, just after a rollout on 60 full hosts. |
| History is not compressed over loopback. | The table's last row. |
| A call takes its cut when it gets its turn. | Not timed. On 1,000 agents, 20 to 70 ms away, 16 of 24 turns were waiting for the store to confirm old cuts, one call for each. |

A host's day now takes about 1.7 core-seconds at 24 full hosts a shard, and took 2.1 at 16. The first figure is with zstd's fastest level, which was not kept. About 0.7 is decoding and adding each host's cells.
A host's minute takes 17 and 22 ms, beside 8b12857's 16 and 21 (`compare run cost --hosts 60`).

## What failed

- **The estimate stalled rollouts between machines.** Blank replies have a packed size and no other, so the ratio reached thousands, and engines reserved their links for hours. Loopback is not paced,
  so only a run on real machines showed it. The ratio is now at most 1, and a reply that is given up frees its time.
- **Quicker compression.** On 113 MB of archived panes, zstd's default leaves 62% at 12.3 ns a byte, its fastest level 67% at 7.1, and S2 70% at 2.1.
  A large fleet is short of links and not of mergers, so the default stays.
- **Twice as many calls at once** was written and dropped untimed. That aggregator was at 1.9 of its 2.1 GiB.

## Next

With a late host in each shard, a minute took 22 ms a host, for 15 without: every round merges all contributors' last panes again. Their cache is 0.65 MB a host, mostly headers.
Caching only the sum of each 16 punctual contributors should cut both, and would have 15 more agents evaluate once when a host turns late. It was not built.
