# The agent as a cache of the log

## The problem

The old agent was a second authority. It logged a batch before the store saw it, judged conflicts against its own samples, issued markers, and held claims.
Each way in which its disk, the store and the catalog could disagree had a mechanism of its own: 8,501 lines in the package, without tests.
With the log as the only authority, two questions are left. Does my copy have every record of this source up to the cut? Does the log have everything that my copy has?

The package is now about 4,000 lines, of which about 900 (plans, the scheduler, the allowance, the runtime, the disk, scraping) are as they were.

## A write

| Option | |
|---|---|
| One batch at a time, as [before](../replaced/agent-group-commit.md) | Receipts come in order. But requests must be merged and their refusals split again, one bad batch holds up all, and on a bucket each sender waits for two PUTs. |
| **Each request appends by itself, and only the disk's sync is shared** | Receipts come in any order, so up to 64 wait for the record before them. Chosen: there is no queue, and no batch in doubt. |

The write-ahead log is written after the store's answer, and not before. It then holds only decided writes, with their receipts, and a start replays them through the function that a live write uses.
It costs a sync after the store's. Dropping it would leave a killed agent without its last 5 minutes, just when a lost store needs them, and 8b12857 promised otherwise.

## Whole, and fetching

The first idea was one step: fetch the records after `Whole`. The store cannot give records, only samples by time. So there are two steps that know nothing of each other:

1. Headers move `Whole` forward, and strike the times of records that the copy lacks from `Have`.
2. A read adds a span to `Have`.

An empty disk, an old one, a clone, a lost reply, a ruler, a partner, an import and a longer plan are all the same two steps. With a ruler, 60 rounds fetched exactly its 60 samples, beside a host of 200 series.

- **Fetching by metric** was left out. Headers have hashes of names, so they cannot be turned into matchers. A ruler's sample at the very time of a scrape therefore fetches that scrape.
- **A new holding could start with `Whole` at its first receipt and an empty `Have`,** which is true and needs no headers. But then a ruler's agent never learns that the source has another writer, and copies the day of every dead host. It starts at zero instead, with all times in `Have`, which is as true. A first record then needs no rule of its own, and times at which the source had nothing are never read. A planted bug showed that: removing the rule failed no test.
- **What is too much.** Counting the other writers misses a ruler beside one large host. A budget of samples for each fetch only moves the work to the background. The rule counts series: a read of a shared source may bring one for each sample that the agent wrote of it in 5 to 10 minutes, and 64 more.
- **How much a request waits for.** The first limit was 15 minutes of sample times. A sender that caught up through another agent then sent the question of progress to the store, which cannot see backlogs, and `sources_behind` fell to 0. It is now 40 minutes or 2 s. Fetched samples also made a metric look caught up while one of its queues was not, so the series that a leap leaves behind now stay counted.

An evaluation takes several snapshots, and memos besides. So a `Copy` is not of one snapshot: its `Whole` is read before the evaluation and its `Newest` after, and an entry joins the journal before its samples join the copy. A write in between costs the aggregator one call.

## Which positions to keep

Calls overlap, so two replies can come from two histories though both showed a position that was contained. Keeping the higher number would hide the lost one.

| Option | |
|---|---|
| One call at a time for each log | Sound, but fetches would queue behind writes. |
| A set of positions that no later call has covered | Grows with every overlap, and needs calls to shrink. |
| **One position for each log. Numbers order those of one epoch. Any other reply that overlapped leaves its entry in doubt, and the owner is asked.** | Chosen. A takeover costs one call at most. Two calls that straddle an owner's resumption from a snapshot of its memory are missed, which is limit B. |

At a start every entry is in doubt. That one rule also covers `--replace-store`, another number of logs, and a crash in the middle of mending.

## The journal

An entry for each write would be 12,000 for a host. Neighbours are merged down to 16, each time the pair that is shortest for its age. Each entry also has an earlier `Whole`, so that after a restore the copy goes back to the common prefix and not to nothing.

**A wrong guess:** that the first entry could merge like any other. Nothing says when it began, so it always looked short, and swallowed the rest. Losing 42 samples then resent 6,282. It now stays apart, and the same test resends and fetches under 84.

## What the random test found

`TestRandomFaults` runs two agents on a real store through restores, snapshots, crashes, old disks, lost and late replies, and failing disks. In its first 300 seeds no pane was wrong, and 10 lost an acknowledged sample:
the sample store had refused a write, the log on disk had taken it, the sender got a 204, and the next checkpoint deleted that log. Such a write now gets 503.

## No room

The old agent answered 400 for sources past a quarter of its ceiling. The promised interface forbids refusing a series that is active, and only the store knows which are.

| Option | |
|---|---|
| 503 | One new host name in a request stops all the known hosts in it, for as long as the flood lasts. |
| Evict old sources | Throws away what may be the only copy of a lost write, to make room for a flood. |
| **Store them, and keep no copy** | Chosen. Stand-ins summarise them, and the agent cannot mend them. It logs that, and counts them. |

A full disk no longer drops the write-ahead log to make room. That gave 204s which a kill could make unmendable, and needed a file of its own to say so.

## Against the targets

Single runs on a shared machine whose load was 80 to 240.

| Target | Result |
|---|---|
| Known and new hosts write with all controllers down | They do, also through an emptied agent. |
| A ruler leaves agents evaluating their hosts | No stand-in ran in 7 rounds on real processes, and each agent fetched only the ruler's samples. |
| Agents mend within 5 minutes under load | 20 agents that each wrote 1,500 series a second mended 7.2 million samples in 3.1 s, from the restore. That is an hour of 20 hosts, and no fleet. |
| 40,000 new host names a minute | For 3 minutes every write got a 204. The known host's slowest took 0.8 s, and the agent peaked at 159 MiB of 256. It kept no copy of 83,773 of the 119,880 hosts. |

The last two are `go test ./test/cluster -edges -run 'MendUnderLoad|FloodOfHostNames'`. The speed of writes was not compared with the old agent's.

## The samples of earlier releases

They could have been offered to the store as owed. But they include batches that were never acknowledged, and the upgrade has already carried over what the store had. They are deleted once a new store has answered, and fetched when asked for.

## A read of the tail had no fixed order

`test/histograms` failed against the new store. Prometheus's sum of histograms with unlike zero buckets depends on their order, and the tail gave its sources in the order of a map, and a source's series newest first if a matcher narrowed them.
Sorting the sources was the first guess and changed nothing, since the cursors were then taken from both ends. All three are fixed, so one query gives one answer.
