# The upgrade to the log store

**Problem.** Three releases kept samples in a TSDB or in Cortex, and the plan in etcd. Both go. An import already moved samples.
What it did not know was the plan, the source labels, the warnings, and whether its input was the whole store.

## Reading the old catalog

| Option | For | Against |
|---|---|---|
| Keep etcd's server to open its own files | Right by construction | It is the dependency that the switch removes. It writes to the folder, and needs a majority on the old addresses. |
| The copy of the catalog on aggregators and engines | One small file | It can be behind, is often on another machine, and has no pulses. |
| bbolt alone | 60 lines | The database is behind the log. With the log left out, the test of a killed cluster fails. |
| **bbolt, and a reader of the log** | One small dependency that was there already | About 400 lines that know etcd's formats |

Controllers made one kind of transaction, so replaying it is one comparison and some puts. The comparison matters: a change from an old revision is logged, and fails.

Stopping at the log's commit index looks right, and is not: etcd acknowledges before it syncs that index. So all entries are applied, and the replica with the latest term and longest log among a majority counts, as in an election.
That can carry over an install that was never acknowledged, which the old cluster could also have done. The catalog's own revision would be simpler to compare, but follows the clock, and a deposed leader's can be the highest.

## How queries enter

The upgrade cannot plan, since no engine is running. It appends one record with the queries, which the controller treats as it does a plan that a restore has voided. So there is one path for both.
A file that the first controller reads would have lain on one machine, and outside backups.

**A bug that this caused.** For some seconds no generation is active or staged. `terrace up --demo` took that for a new cluster, and installed the demo's queries over the user's.
It showed in the run that was meant only to time the upgrade. It now looks for a void generation too.

## Keeping nodes off a store that is half made

The first version filled `store.partial` and renamed it. A bucket has no rename, and a fleet on Cortex moves to a bucket.
Now an object under `upgrading/` comes before the store and goes last, on a folder and a bucket alike. It also lets an upgrade add to a store that was started by mistake.

That does not cover a raw node that is started on the old folder before any upgrade, or an operator who runs the old release once more afterwards.
So the old folder gets a receipt with the store's id and the number of its newest log segment, which every old start raises. If either differs, the upgrade runs again.

## Is the input whole?

An operator can forget a ring, give one replica of three, or upgrade a store that was just restored. Each would lose samples with no sign, and the agents' copies go soon after.
The old controller wrote a pulse to each ring every second, and saved the time of a recent one. That is a witness from outside the store, and costs one look-up in the newest blocks.
Two ingesters of each ring must have it, since each write reached two. The first check of the oldest sample looked at the whole input, so one ring's bucket hid that another's was missing. It now goes by ring.

786a945 wrote no pulses, and a bucket that was copied in part has them all. Both were first listed as impossible to find. That was wrong: we had looked only for witnesses of our own.
Cortex lists its blocks twice. An ingester names those that it has uploaded, which shows a bucket that is missing or old. The compactor's index names all the others, though our settings never read it.
A copy in order of names reaches the index last, so a bucket whose blocks were made over more than 6 hours must have one. Each ring's stamp, even at 786a945, says how many rings there are.
Looking for holes in time was considered and dropped: a stopped cluster leaves one, and a missing block of late samples leaves none. The index's check has run only on files made by hand, after Cortex 1.21's source.

An overdue loss is refused like an open one, though a dead host can keep it for 46 hours. Its agent may hold the only copy, and deletes that once it meets the new store.
Having new agents send old samples again would keep the old agent's format and its repair for one release. `--salvage` turns the loss into a gap instead.

## Measured

Each is one run, on 32 cores that other work overloaded.

| What | Result |
|---|---|
| 8b12857's `terrace up --tls` with 47 million samples, about 100 hosts and 75 queries, nearly all in the head (398 MB). Load average 160, 4 cores. | The store was ready after 34 s, with a peak of 785 MiB, and took 140 MB. Summaries served everything after 68 s. |
| Two rings of Cortex with 22,000 samples, into four logs on MinIO | 1.7 to 2.0 s |
| `terrace up` killed ever later in its upgrade, for each release | 14 to 16 kills left a part of a store. The next start showed all that the release had. |
| Two clusters on 2 cores, queried while they rebuild their summaries | 21 of 912 and 25 of 1,190 queries were refused as overloaded, in runs of 84 and 94 s. None was wrong, and no sample was lost. [Before](../bugs/tests/upgrade-on-overloaded-cores.md) it was 241 of 4,470 and 2,110 of 5,435, in five minutes, with a rolling upgrade. |

## The export

An export could send each record as it is, but records are cut into blocks within half an hour, so it would need two paths.
It reads the headers since its cursor, which last 51 hours, and then those times of each source. That is 200 lines and needs nothing new of the store.
The price is repeats: it sends all of a source's samples in a span, also those that an earlier write brought.
