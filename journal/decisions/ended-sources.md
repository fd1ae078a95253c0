# Ended sources kept new hosts out (24.1, 1.17)

**Found by** a model trying Terrace as a Kubernetes team would, with pod addresses as sources. Only 300 pods lived at once. After about 2,900 of them a raw node of
512 MiB gave every new pod a 400, which senders do not retry. Ten minutes later it still did.

## Where an ended source held room

| Place | What it held | Until | Now |
|---|---|---|---|
| Raw node, reservation | 12 KiB for headers that it might yet write | 10 minutes, and the next cut | Three missed scrapes |
| Raw node, table | About 1 KiB, or several with its 16 exact headers | Retention, 35 days | Packed at the next cut, in about 230 bytes, in the room of imports |
| Aggregator | 1 KiB, and a turn in several loops each round | Retention | 50 hours |
| Agent | About 2 KiB | Two days | The same. A full agent refuses nothing, and stand-ins answer for its new sources. |
| Engine, controller, rosters | Nothing for each source but the census, which has its own room. A roster lists agents, by when they last wrote. | | The same |

The aggregator was the tightest on default nodes, though nobody had met it: 340,000 sources in 35 days is under 10,000 pods a day.

## The reservation

| Option | Why not, or why |
|---|---|
| No reservation | The failing script then took all 4,500 pods. But sources that were let in at 1 KiB could all grow to 12, and stop every write. |
| Release it when all series have staleness markers | Many pods end with none, so silence is needed anyway. |
| Release it after 5 minutes of silence | At the script's 30 pods a second that is 9,000 reservations, three times the room. |
| **Release it after three of the source's own intervals** | Chosen, as the only mechanism. The interval is that between two samples of one series, since a sender deals one scrape out over several writes. |

An early release is cheap, because a known source may return up to twice the room, and past that gets a 503. So a fleet that was cut off
comes back whole, even if a flood has filled the room meanwhile. Resent samples reserve nothing, or a restore would refuse new hosts.

## Packing

Imported sources were already packed, by sharing all that one import gives them in common. An idle source has records of its own, so
its positions and times move to its own string, and its shape is its writers and metrics. No format changes, and a test compares every field.
Its headers stop being exact 5 minutes after its last record. Merging all of them into one would be smaller, but an export that is ten minutes
behind would then read a dead host's two days again.

Idle sources share the room of imports. What passes that counts as live sources do, so memory stays bounded. A log cuts early if that frees a tenth of the room.

## The aggregator's past

| Option | Why not, or why |
|---|---|
| Do not count idle sources, as with imports | The memory is still taken, with no bound. |
| Pack them there too | About three times as many, by arithmetic, and still in proportion to the retention. |
| Drop them after a day | `sources_silent` needs no more, but a rollout would then read from the store what agents still have. |
| **Drop them after 50 hours, and ask the store when a merge needs them** | Chosen. Seventeen times as many, whatever the retention. Old imports take nothing once an aggregator has restarted. |

The risk is a source that is counted twice or not at all while it moves. So a merge never combines two lists that were made at different moments.
It takes the contributors of one state of the table, asks the store for all sources of its times, and gives stand-ins those that the contributors lack.
A source that returns brings its whole extent from the store, or merges would pass it over as listed and then find that it has no old samples.
A plan with a longer window starts the shard again, since live panes must not come from the store each round.

The price is one call for each batch of history that is over 50 hours old, and stand-ins for ended sources there even if an agent keeps that history.

## Numbers

The failing script takes all 4,500 pods, with markers and without.

200,000 pods came at 1,000 a second, with two samples each, and every other one ended with no marker. There were two raw nodes on MinIO, and one of each other role,
all with default settings, on 4 shared cores. No pod was refused. Each minute's count from summaries was exact after the cut, after a raw node was killed,
after a restore that lost 5,100 pods' samples, and after a rebuild on emptied aggregators and engines, which took 23 s. New pods waited 11 s for the takeover, and 49 s after the restore.
`sources_silent` was 99,950, since 50 had returned. Before the cut each raw node had about 570 MiB of anonymous memory, and in the end under 170. The aggregator had 558 and 429.
A run with cuts every 100 s was exact too. Its aggregator reached 717 MiB, of which about 250 were live.

With 200,000 imported pods over four weeks, and an aggregator that had restarted, a month's history was exact. The aggregator then had 64 MiB, against 246 and 282 before.
It was built in 14 and 16 s, against 18, 18 and 52 s, on busy cores. A first version took 31 s, and read the times of every shard's sources for each call.

The simulation's sources never get 50 hours old. So it was run once with sources unlisted after 8 s and packed after 2, and cuts every 15 s. All 300 seeds passed,
and a merge that left out the past was caught within 12.

## Wrong guesses

- I left the past out of the summaries that a shard can add to. Reading the code again showed that such panes would have been blank, with no error.
- A test of scattered samples failed after a restart, and I blamed the packing. The cause was older: a log that loads did not count headers until a source had 64, and so
  did not coarsen them. It had passed by having more than that.
- Idle sources first lowered the limit on series by all that they take, though that limit already allows for full tables.

## Left

A flood that is going on still takes the room that a new host behind the same agent needs for its first scrapes. Up to its first sample, that host's
history and a flood name's are the same, and a bounded store cannot take both. A certificate that lists the agent's sources refuses the flood and nothing else
(`TestANewHostIsTakenDuringAFloodThroughItsConfinedAgent`), and that test replaces the one that was marked to fail. A flood that has ended frees the raw node within minutes, and its aggregator in 50 hours.

The raw node's table still grows with the retention, since each source needs its shard. The manual's limits give the figure.

**Tests.** `TestChurnOfPodsKeepsNoNewPodOut` and the others of samplelog/idle_test.go, and `TestEndedSourcesLeaveTheTableAndStayInEveryMergeOnce`.
