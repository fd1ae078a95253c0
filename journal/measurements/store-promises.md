# Trying to break the log store

The log store holds the only copy of the data, and until now only its authors had tested it. `test/ledger` was written from its documents and a reading of its code,
by a model that had written none of it. Its clients record what they send to real processes and what they are told, and hold every answer to that record.

## The promises

| Promise | Check |
|---|---|
| An acknowledged sample is in every later read, with its bits | The store's own read, both kinds of Remote Read, a range selector and three look-ups, with random matchers and spans |
| A sample has one value, and a repeat is harmless | Eight writers and an importer share a grid of times. A value that was acknowledged or read is final. A refused one never shows. |
| A write is whole for each source, and a query sees one snapshot of a log | Two series that are only written together must have equal counts. |
| Positions form one chain, and heads and headers cover each write | No two receipts name one predecessor. Old receipts are checked against heads and headers. |
| A former owner neither acknowledges nor answers | Pauses, kills, and a proxy that loses, delays by up to 25 s, repeats and cuts short the bucket's requests |
| A backup has all that was acknowledged before it. It, a restore and an import can be run again after a kill. | Each is killed within 600 ms and run again, under load. Each restored copy is started and read whole. |
| A restore or a lost object warns or fails, and `repair-block` ends the failure | Each object of a log is removed, halved, and has bits flipped. Two restores under running nodes. |
| A full folder starts, and writes resume. Retention deletes only what is past it. | A tmpfs that is filled, with kills. A restart with a shorter retention. |
| A node stays under `--max-memory`, and a 503 passes | Seven shapes of data, 200 writers behind a stalled bucket, and restarts, at 256 MiB |

Samples are late, repeated and conflicting, with staleness markers, NaNs, changes of type, 3 KB labels, two replicas, and histograms of each kind.
A real node cuts every half hour, so most runs use a build with shorter timers: a roll-up in 0.7 s, a cut in 4 s, a takeover in 2 s.

## Faults

| Store | Minutes | Faults | Takeovers by another node | Requests mistreated | Samples acknowledged | Samples read | Imports | Restored backups |
|---|---|---|---|---|---|---|---|---|
| Folder, two runs | 4.7 | 60 | | | 317,957 | 8.7 million | 50 | 15 |
| MinIO, first schedule | 4 | 32 | not counted | 1,226 | 79,856 | 1.7 million | 15 | 10 |
| MinIO | 5 | 42 | 21 | 2,608 | 125,673 | 3.7 million | 29 | 14 |
| MinIO, real timers, two runs | 11 | 34 | 20 | 3,985 | 308,138 | 9.8 million | 45 | 38 |
| Ceph | 4 | 36 | 14 | 2,212 | 49,049 | 0.8 million | 12 | 8 |

No sample was lost, and no answer was wrong. One run reported two values: histograms with equal numbers, of which only one was marked as a gauge.
Prometheus's comparison ignores that mark too, so the checker now takes it for a repeat, and still demands that reads show the first.

The checker catches both planted bugs (`-plant`): a judge that reads no blocks, and an owner that never looks at the fence.
It first missed the second. Faults were drawn at random, and 90 s had no pause and one takeover. They now come in turn, and most outlast a takeover.

## What broke

All of it was in memory, repair and liveness. Most was suspected from the code first.

| Find | Seen | Now |
|---|---|---|
| A cut decoded each series whole | 6.7 million floats, or 81,000 wide histograms, ended writes for good, at up to 460 of 256 MiB | Fixed |
| A cut held the labels of every window at once | 259,000 series over two days ended writes for good | The cut ends, but writes wait for it: about a minute on an overloaded machine, and in one of two runs over the test's 75 s |
| A roll-up expanded shared labels | Roll-ups failed, with 100,000 series of one 2 KB label | Fixed |
| A node at its series limit would not take its own logs back after a restart | At least one of 16 logs stayed down | Fixed |
| Loading a log was not bounded | 380 MiB after a restart with 256, and no cut worked | Refused, naming the flag |
| `repair-block` dropped each batch that had a damaged page | One bit cost 41% to 100% of a block | It loses one page, unless that has symbols. Lost checksums cost nothing. |
| `repair-block` did nothing if it could read every sample | Damaged postings failed reads for good | Fixed |
| A second matcher took a page that had failed for loaded | A recovered panic that named no block, in 3 of 99 cases of damage | Fixed |
| A merge made a block whose symbols no read had room for | `up` needed "more than the node can ever spare" | Merges are bounded by that size |
| A reply that broke off failed a whole merge or import | Five merges and two imports in 4 minutes | The read resumes |
| A reply that broke off in its headers passed for damage, which a repair would give up | In a unit test | Fixed |
| What a merge wrote before it filled the disk stayed for 5 minutes | In a unit test | Deleted at once |
| A node that could not make its scratch folder at the start never cut | In a unit test | Fixed |
| A read or a merge holds memory for each block that it reaches | One series over 50 hours is refused, with 400 MB of label values. A merge of 32 blocks fails each minute. | Open |
| A repeat needs more memory than its original | 400,000 samples of 20,000 metrics get 503 each time | Open |

The open ones are refusals on the smallest node. Reading symbols by pages, as Prometheus does, would end the first.

## Not tried

Power cuts, wrong clocks, certificates, the catalog's log, faults of Ceph's own daemons, merged reads of a pair, and anything at a fleet's size.
Two things were only read in the code. A restore's DELETE of `store` that arrives late would stop all nodes until that object is copied back.
And a restore's gap did not reach older samples that were imported after the backup, so it now has no start.
