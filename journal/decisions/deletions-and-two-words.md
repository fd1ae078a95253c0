# What a review's list of deletions came to, and two words

A review of 0.4.1 listed about 1,600 lines that could go at no cost to users. It also found seven types named `share`, three meanings
of `Cut`, and tests that shortened the store's timers by editing source text.

## Deletions

| Proposed | Expected to save | Outcome |
|---|---|---|
| Two of three identical harnesses | 540 lines | Done earlier. The three that are left differ throughout. A copy of the paging scripts' harness, of 369 lines, is now a link. |
| Four launchers | 400 | Done earlier, and [37 lines longer](test-loop.md). |
| `--query-all-agents` | 190 | [Done earlier](query-in-three-parts.md). |
| Blocks of panes before version 6, and the agent's transport to the controllers | 50 | Done: 68 lines. The check of a received histogram stays, since an agent chooses its own replies. |
| `Result.Took`, which the review did not list | | Done: 40 lines. Engines once paced history by it. Agents read the clock twice for each series and task of history to fill it. We did not time the gain. |
| Four versions of hedged calls | 200 | **Not done.** They share only "start the next, and take the first". The engine's waits while bytes arrive, the router's pings and heeds other shards, the aggregator's races two sides bundle by bundle, and the controllers' client remembers a replica. One function would need all of those as options. |
| Two interfaces for a disk | 200 | **Not done.** The agent's appends to named files, and the engine's reads and writes at offsets through handles that outlive the name. Their fakes lose unsynced writes in those terms, and the tests of power cuts rest on them. |

The last two were judged by reading, and not by trying. `tail` stays in `samplelog`, since [it is no pure move](../unmerged/tail-out-of-samplelog.md).

## Two words

The review proposed `Flush` for moving samples into blocks. We kept *cut* for that, since the manual, the formats and Prometheus use it so, and renamed the others.
A *share* is a fraction of a budget, as in `terrace plan share`.

| Was | Is |
|---|---|
| `fragment.Cut` | `fragment.Sites`. `Split` was taken. |
| `storeapi.Cut`, and the requests' field `Cut` | `storeapi.Positions`, and `Through`, which is still `Cut` on the wire |
| `WAL.Cut`, `CutBulky`, `summary.Cutter` | `Rotate`, `SplitBulky`, `summary.Dealer` |
| `memory.Share` | `memory.Charge` |
| `share` in `aggregator`, `ruler`, `remotewrite`, `schedule`, `pull` and `fleet` | `assignment`, `allowance`, `admission`, `standing`, `mergerRange` and `bucketWeight` |

Both remain ordinary verbs. `TestShareAndCutKeepOneMeaning` refuses a new type of either name.

A script did the renaming. Its first version also rewrote the new tag `cbor:"Cut"`, which gave two fields one name. That compiled, and the codec then dropped both in silence.
Three tests of the store failed. After that we compared the string literals on both sides of the diff.

## The store's timers

Five are now `store.Timers`, with hidden flags, and the ledger's tests give those the values that they had edited in. A pin's lifetime stays a constant,
since a backup and a log's owner are different processes and must agree on it. The history checker and the soak still edit the default of `CutEvery`,
since they start their nodes through `terrace up`.
