**Replaced.** This entry is about a mechanism that is gone. Its subject: markers, claims, leases, etcd, Cortex and the embedded store.

# Making Prometheus's TSDB keep what it acknowledges

## The problem

The TSDB syncs a log segment only when it ends. The plan was to add a group fsync and be done. Reading its recovery code
showed that this is not enough, chiefly because its out-of-order log (WBL) is best effort, and nearly all history is out of order.

| In the TSDB | Result |
|---|---|
| A torn end of the WAL makes start-up return before it reads the WBL. | Late samples are missing. |
| WBL records say "these samples are in a mapped chunk", but chunks are never synced. | Replay drops samples that are nowhere else. |
| The WBL can keep samples of a series whose WAL record was lost. The series' number is then used again. | Samples turn up in another series. |
| A failed WBL write is logged, and the commit succeeds. | A false acknowledgement. |
| A failed WAL write leaves half a record. | Recovery stops there, and drops later acknowledged writes. |

## Options

1. **A log of our own**, of request bodies, with the TSDB's logs off. One sync, nothing visible before it is durable, and
   no repair. Not built: labels repeat in every request, so three hours of log would be several times the WAL, and a
   restart would replay it through the whole write path.
2. **Sync the TSDB's logs from outside, and trust only blocks and whole log records at start.** Chosen.
   docs/formats/raw-disk.md lists the steps. After any log error, nothing is acknowledged until the database is reopened.

`TestPowerLoss` cuts a copy of the directory back to what was synced, plus a random part of the rest. Each piece was
taken out in turn:

| Variant | Seeds that fail, of 4 |
|---|---|
| No sync before the acknowledgement | 4 |
| Sync, with the TSDB's own recovery | 4 |
| Chunks deleted, but the WBL's pointers to them kept | 4 |
| The WBL not emptied at start | 4 |
| All of it | 0 |

The cost is a slow start, since no mapped chunk is reused. Killed at the end of a load of 141 million late samples, with
2 GB of logs, the store took 38 s to start on 6 busy cores. A write with late samples also takes two syncs, because
its marker is in the other log and must not outlive them.

## What went wrong

- **Moving late samples to blocks lost some.** The TSDB lists the series that have late chunks, then deletes all chunks up
  to the last one listed. A new series that filled a chunk during the listing lost it. No test here wrote during a
  compaction; an audit of a 25-hour load found 99,720 acknowledged samples missing. Late writes now wait for the listing
  (ec4399f), `Compact` is kept from starting such a move by itself, and a test covers each.
- **The TSDB panics if it cannot write a chunk**, with a series locked. A test that limited file sizes expected a 503 from a
  failed log write, and met this first. Recovering would mean abandoning a whole head in memory, so the process exits.
  A check of free space comes before each write, and the TSDB's timer, which wrote chunks with no such check, is off.
- **Blocks are allocated a segment at a time.** On a real 64 MiB disk the store refused writes and served reads as planned,
  but could never start again. Segments are now a quarter of the reserve.

## A failed sync leaves a cache that lies

On a thin volume that ran out for a moment, the store acknowledged samples that were gone after a clean stop and a remount.
Linux reports a failed write of a page once, marks the page clean and keeps it. The store reopened, read the records back whole, synced
with success, and took the sender's retry for a repeat. The lost records named new series, so all their later samples went too.
`TestPowerLoss` could not see it: it models what was synced, and trusted a sync that returned nil.

| Option | Verdict |
|---|---|
| Truncate to the size at the last good sync | That size dies with the process, and the cache does not. Not built. |
| Write the same bytes over the old ones | Needs no room, but rests on the file system's record of blocks whose write has failed. Not built. |
| Drop the file from the cache, and recover as after a loss of power | Needs no room, but the call is only advice, and nothing says whether it was taken. Not built. |
| Copy the end of the log to new files at every start | Chosen. The out-of-order log was already treated so, and one routine replaced two. |

A start after a kill, with 536 MiB of log (42 million samples, warm cache, a busy 32-core machine), took 2.97, 2.85 and 2.64 s.
Before the change it took 2.97, 2.94 and 2.63 s. The old start read those segments once more too, to find a torn end. The price is
room for one segment, so segments shrink on small disks. `TestAWriteRetriedAfterAFailedSyncIsOnDisk` uses a real ext4 on a volume that
fails. Without the copy it loses data, both when the store reopens and when it is killed.

Reading the TSDB for the same fault found a worse one. It closes a checkpoint with a logger that discards, so a failed sync
reaches nobody, and then it deletes the segments. The first mend rewrote the checkpoint from the cache afterwards. That left
the time until the disk works again, so the old log is now held by hard links until the rewrite has succeeded.

Two things cannot be had from the TSDB in any other way. A failed write of its out-of-order log shows only in its log, so any line at
the level of an error stops acknowledgements, whatever its words. Damage at start was also known by the words of a line, and is
now read from a counter. A test pins each against the real TSDB.
