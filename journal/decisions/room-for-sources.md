# Room for a shard's sources

## The problem

An aggregator keeps a row, and for a live source its progress, for each source of its shards. The controller used to refuse new sources once those took a third of an aggregator's ceiling.
A new host now needs no controller. The store has a limit of its own, but that follows a ceiling of 80% of its machine. So a label such as `instance` with a new value in each scrape would fill an aggregator first.

## Options

| Option | Outcome |
|---|---|
| The aggregator fails its rounds when it is full | Not built. One sender would stop `as_of` for the whole fleet, until retention removes its sources. |
| A fixed limit for each shard | Not built. One that is safe for a small aggregator refuses a large gateway that 8b12857 took. |
| List only some sources, and give the rest to a stand-in | Not built. The store cannot read "all of a shard but these". |
| The aggregator says when it is full | Not built. A flood passes the limit by all that arrives in a round. |
| The aggregator states its room, and the owner counts | Chosen |

The room goes with each round's call to the log, and is not stored. So a shard has no limit before its first round, or between a takeover and the next round. Writes never wait for an aggregator.
Imports and mending are not held to it.

## Result

Real processes, an aggregator with a ceiling of 576 MiB, and 40,000 new host names a minute through one agent. Another agent was dead. One run.

| After | Sources | Live heap | Peak resident |
|---|---|---|---|
| 1 minute | 40,020 | 61 MiB | 125 MiB |
| 2.5 minutes | 100,050 | 157 MiB | 321 MiB |
| 3.5 minutes | 140,070 | 247 MiB | 487 MiB |
| 4.5 minutes | 142,738, and the rest refused | | 500 MiB |

Peak resident includes about 32 MiB of the mapped program. No query of the one sent every 5 s left summaries.
A source took up to 1.8 KB with a round under way, and counts 1 KiB, so a full aggregator has nearly half its ceiling in sources.
The default ceiling takes about 510,000, and peaked at 1.4 GiB of 2.1 with them.

The flood's sources count until retention removes them. Until then no new host is taken in that shard, and the aggregator's other shards keep only a small share.
