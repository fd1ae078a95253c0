# Importing history

## The problem

The only way in for old history was to put blocks beside the embedded store's. That ignored external labels: two servers' `node_load1`, of 1 and 2, became one series with no warning.
The log store cannot adopt blocks at all. A source lies in one log, nothing is read that no record names, and no series may have two values at one time.
The upgrade from the embedded store has the same needs, and its newest hours are only in write-ahead logs.

## How samples reach a log

| Option | Result |
|---|---|
| Link the blocks in | Not built. It is instant, but external labels change the order of an index, logs split it, and nobody would judge conflicts or merge Cortex's copies. |
| Stream each log's day in the order of its labels, 20 s to a call | The first version, never joined to a node. A node charges a request for its whole body, and a stream cannot simply be sent again after a takeover. Each call touched every source, and a day's whole listing was in memory. Beats sort before their samples, so a kill could leave a replica leading with nothing. |
| **Batches of 16 MiB, in the order of sources** | An ordinary call, with the client's retries. The owner compares a batch only with its own sources, and beats travel with their samples. It costs one more encoding. |

437 million samples took 196 s of processor time into a stopped folder, or 450 ns each. The sender's part, measured against a running store, was 190 ns.
2.25 million series of 25 samples took 190 s, or 84 µs a series, since each page of the listing reads all indexes again. Both held about 1 GiB.
A node with a ceiling of 512 MiB took 109 million samples with no refusal, and peaked at 283 MiB. Each is one run, on an overloaded machine.

**This is slow for an upgrade.** By arithmetic, 35 days of 250 hosts are 95 billion samples, or 12 hours of a core. An embedded store needs no new labels, has one log, and meets no conflicts,
so its chunks of floats could be copied as a merge copies them, at 36 ns a sample. That is not built.
The owner also rolls up after each batch, so a long import makes a running log cut its tail more often.

## How a head is read

| Option | Result |
|---|---|
| Leave it out, and say so | The first version. It will not do for an upgrade. |
| Have the TSDB replay a copy | Not built. It holds the whole head, and needs the repairs that the embedded store makes at each start. Its read-only form listed 314 of a series' 336 acknowledged samples in one killed Prometheus's folder, where the next option found all. |
| **Read the records, deal samples into files by series, and make a block of each** | Memory is the table of series and one file. The input is only read. |

Prometheus logs a sample before it decides on it, and deletes from blocks what its log still has. So its log counts only after its last block, and only in order. Without either rule the import differed from the TSDB's own answers.
The embedded store judged samples before it logged them, so all of its log counts.

A cluster of 8b12857 was killed with 244 MB of log, after it had acknowledged 35,791,907 samples through agents. The import added exactly as many, in 24 s.

## What went wrong

- The first checks took the limits of Remote Write, with 256 labels. An agent may add a 257th, so an upgrade would have dropped such series.
- A stopped store's retention was not looked at, so its node would have deleted the oldest days unannounced.
- An upgrade under a clock that was behind would have left out the newest samples, as lying in the future. It now publishes no store that lacks any.
- Fuzzing found that a record of 33 bytes with a good checksum makes Prometheus's decoder allocate until the process dies. Records are now walked before they are decoded. The same has not been ruled out for a chunk whose checksum is good.
- Two mismatches looked like the import's and were not. Prometheus lost 72 of 6,048 acknowledged samples, which came late while it compacted, and promtool lacked them too.
  Thanos 0.41's receiver leaves its newest millisecond out of the block that it writes when it stops. Its log still has it.
