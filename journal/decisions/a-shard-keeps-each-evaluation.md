# A shard keeps each evaluation of history, and paces them

**Problem.** A *swath* is some summaries over a fixed stretch of time, and is to cost each agent one call. Twelve engines ask for parts of it, and drift hours apart.
A shard's day is 2 GB, and its memory holds minutes. [The archive](a-late-host-costs-its-shard.md) did not help enough: it took only whole five-minute windows that were
still in memory 200 ms later, and no coarse steps. Its key was the exact list of wants, so a request for part of a bundle found nothing. And a request that missed memory read all that it named beside its own wants.

## The files

| Option | Verdict |
|---|---|
| A second store for swaths, as the prototype had | Argued. It needs its own budget, checksums and resumption, and serves no repair. |
| Write each swath as five-minute windows | Argued. That is 12 to 72 files for each bundle, each with all the keys again. |
| One file for a whole swath | Argued. Its bundles are touched apart, so it needs counts of references. |
| **A file for each evaluation of a bundle, with a part for each want and the times that are still valid** | **Chosen.** A window of live panes is just a short one. |

- A file is entered before any agent is called, so a round that ends meanwhile cuts it. It is written before its panes are served.
- A write cuts whole windows, and a repair evaluates whole windows. With exact cuts, a host that is always late would leave 8,640 files a day for each bundle.
- A file gives a time to all the wanted summaries of its bundle or to none. A seeded test checks that over mixed grids.
- A request that the disk can answer brings in nothing else, so it reads only its own parts. It still decodes the whole of each, which is one summary's stretch.
- An evaluation of which any want fails is not written. A summary that always fails would otherwise add a file at each retry.

## The pace

The 24 turns were for agents with a core to themselves. A host that gives 5% of a core takes a minute for its day, so an aggregator with 375 needs 94 calls under way to end in four minutes. History now has 96 turns of its own,
and still only 2 while live panes are being pulled. That figure is arithmetic: the rig has no such hosts.

At first only the first pass had them. The fine steps have the priority `Background`, and are most of the work. Giving that priority the 96 turns halved the time to every step:

| `compare run far`, seed 786020, one run each, alone on 4 cores of a busy machine | Day graphs | Every step |
|---|---|---|
| 24 turns | 6 and 7 s, in two runs | 52 and 53 s |
| 96 turns | 7 s | 26 s |

Measurements and deferred queries have that priority too, and one turn of a query calls every agent of its shard. They keep the 24, by a `Limit` on history's lane and a `Cost` on their work.
A lane cannot keep cheap work out, so the fine steps may use those 24 as well.

Engines can ask a shard for a dozen swaths at once. By arithmetic each merge holds about 18 MB at the fleet's size, and each of its calls a reply. So a shard evaluates three at once, in order of arrival, with 16 agents each.
The places are for each plan, and repairs need none. One limit for the whole shard would let a slow plan hold up all others.

## Each change's own gain

`compare run far` with seed 786020, one run each, on 4 cores of a busy machine. The runs of each pair of rows shared those cores.
The engines' own cuts are those from before they asked for swaths.

| Engines ask for | The shard has | Day graphs | Every step | Calls to an agent | Aggregator's core-seconds |
|---|---|---|---|---|---|
| Their own cuts | [Confirming beside the calls](confirming-beside-the-calls.md), run apart | 28 s | 119 s | 438 | 84 |
| Their own cuts | And the files | 31 s | 122 s | 446 | 79 |
| Their own cuts | And the pace | 21 s | 103 s | 425 | 68 |
| Swaths | The files | 15 s | 68 s | 56 | 30 |
| Swaths | And the pace | 11 s | 61 s | 58 | 28 |

**The files gain nothing that this rig shows.** Its simulated agents send blank panes, so a shard's whole day fits in memory. They matter where it does not, which only tests show:
with memory cleared after each of 18 requests, a swath is one call.

## Wrong guesses

The turns seemed to allow 10 s where every step took 61, so something else had to bind. Neither 96 turns while live panes are pulled (64 s) nor 8 swaths of 24 agents (67 s) helped.
A log of each evaluation then showed that the fine pass never had the new turns.
