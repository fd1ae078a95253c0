# Writes that had no agent

## The problem

Summaries learn of a write from its agent's marker, and of a source from its agent's claim. A host that wrote straight to Cortex, or history that was
loaded before the cluster existed, had neither. `sum(m)` was 100 from summaries and 200 from raw, with error 0. The documentation called this a
rule for operators. A rule that nothing checks gives wrong answers.

## Options

| Option | Cost | Verdict |
|---|---|---|
| Read the whole store and compare it with the agents | An audit of one host is 242 ms of Cortex's time, half for its last 10 minutes. All 40,000 every 5 minutes is 16 cores for that half, through one controller. | Over the budget of a tenth of 150 cores. Kept as a slow sample. |
| Have the store report direct writes | Exact, and free | Only the embedded store can name the sources. Built later: see below. |
| List the store's sources, and compare them with the rosters | 0.69 µs a series: 618 ms for 900,000 | Chosen. It cannot see a direct write to a source that an agent writes too. |
| On finding a stray, stop serving its times from summaries | Nothing | Right, but one misconfigured host would send a whole fleet's dashboards to a store that refuses them. Kept for over 500 strays. |
| Give each stray a stand-in | 80 ms a host in each round | Chosen for up to 500. |

Only the chosen ones were built. The others' figures are arithmetic from `BenchmarkChecksOnCortex` and from the sizing in docs/raw-store.md.

## How a stray gets in

It is claimed for a member, `@direct`, that has no address and never owns anything. The leader writes that member's markers. To an aggregator this is
a shared source with a late writer, so neither aggregators nor engines changed, and those of the release before handle it too.

- **The marker goes before the claim,** and the claim points just before it. The other order leaves old panes wrong for good if the leader dies in between.
- **A live stray is marked every 2 s.** A marker each minute would meet a 5-minute target, but a stand-in evaluates ahead for a source that seems idle,
  so every live answer would lack up to a minute of that host, for ever.
- **History is marked only if the stray has some.** Marking it has engines build a day again. Pods that come and go would keep them at it.
- **Too many strays are fenced, and none is claimed.** A source never changes shard. A fleet that moves from direct writes to agents would otherwise be
  pinned to shards of the wrong regions before its agents arrived. The fence is the catalog's `Forgotten`, which can now fall again.

## What the sweep costs, and why

Listing `host` reads the index's directory and is nearly free. But `instance` names a source only where `host` is absent, and a series with neither is a source
too. Both questions make the store walk every series. That is nearly all of the 618 ms. So a sweep rests for a multiple of its own duration, which bounds its
share whatever the store's size. A first choice of 20 times came to 2.2 cores at fleet size, and 60 times comes to 0.7 and still sweeps each minute.

An index answers for whole blocks, so it names sources that left the rosters days ago. Each batch of 200 is confirmed by a look-up of one series.

## Wrong guesses

- The first recent sweep confirmed strays only in its own 5 minutes. A backfill under a new name was listed, since late samples are in the head's index,
  and then thrown out, to wait up to an hour for the full sweep. Unknown sources are now confirmed over all that plans reach.
- That was taken to cover every backfill. But it holds only while the index names the source for recent times, which no store promises, and unplanned answers had come to depend on it.
  Now each direct write that the store tells of starts a sweep back to its samples, or on Cortex of all that plans reach. It rests for at most a minute, so a backfill that
  goes on keeps one look-up running much of the time. Nothing is spent while nobody bypasses the agents.
- The first design released `@direct`'s claim as soon as an agent claimed the source. A host that sends both ways would then have been wrong until its next audit.
  The claim now ends when the agent's count matches the store's.
- A test expected a source with one late direct sample to stay with its stand-in. It went back to its agent in seconds, rightly: the new epoch makes the agent refill.

## A source that an agent writes too

The audit is a sample: at 40,000 hosts it came to a source every 6 hours, and could miss a burst for good. The target is 5 minutes, for under a tenth of the store's cores.

These are one run on a ring of three, with 120 hosts of 1,500 series and 81 samples each, on a 32-core machine with little else to do. Writing one sample took 22 µs of the ring's
processors, so 5 minutes of a series, 25 samples, take 550 µs.

| Signal | Cost for a series | Share of the writes, every 5 minutes | Verdict |
|---|---|---|---|
| Remote Read of 5 minutes, counted by the controller | 82 µs, or 80 with 20 hosts a read | 15% | Over the budget, of which other checks take 6.5%. Used once there is a reason. |
| `sum by (host) (count_over_time(...))` in the store | 73 µs | 13% | The guess was that pushing down would save most of it. The cost is in moving chunks from three ingesters. It also fails on two metrics with the same labels. |
| `count by (host)` at one instant | 70 to 73 µs | 13% | As dear, and blind to more samples in the same series. |
| Listing each source's series | 23 to 29 µs | 5% | Blind in the same way. |
| Listing metric names, 20 hosts at a time | 2.4 µs | 0.4% | Sees only a new metric. |
| Ingested samples against the agents' total | Nothing | | Not built. Retries, writes in flight and restarts make the two differ by far more than one host's share. |
| Cortex's count of requests by path | 16 ms a machine | 0.03% at fleet size | Chosen. It is exact, down to one request, once Terrace writes to a path of its own. |

- **Nodes find the private path by themselves.** Were it in `--raw-write-url`, the likeliest direct sender, one that was given the same URL, would not show.
  They take it only after a 415 to a wrong content type, which a proxy's catch-all does not give.
- **A restart counts as a direct write,** since the old process's last requests are unknown. The count waits until the loss is mended.
- **The agent is asked before the store.** A store with no more than the agent had just before has nothing else. The old order could hide a surplus behind a backlog.
- **The embedded store records buckets of origins,** not sources. It does not know the source labels, and a full store could not refuse a marker series for each new name.
  The controller confirms by counting, so a sender that writes the same samples both ways costs no refill.
- **A direct sender knows nothing of rings.** Its series in the wrong ring was in a wide read, and not in a stand-in's or the sweep's look-up. It is now in none.

While a direct sender goes on, its ring is counted every 4 minutes, for 13% of what that ring's writes take. That misses the budget for that ring, for that time.

What is left is an old sample, in Cortex, for a source that an agent writes. The counter shows the request, but only reading can place it, and the store offers no digest and no log of changes.
Agents keep 50 hours, 600 times the span that already costs 15%. Refusing all summaries of that ring instead would let one stray request stop a fleet's dashboards until all history was read again.
So the status names it, and the audit samples.

## The audit took an agent past its memory

The agent's half of the audit first counted through `Select`, which holds every series of the source. With 250,000 series that was 76 to 78 MB of live heap, and two tests
of the budget failed with agents at 130 to 152 MiB, where 112 are allowed. They failed only when an audit fell within the test, so it first looked like noise from the new scheduler's
extra slots. A heap profile at the peak named it. Counting one series at a time brought the same tests to 67 and 79 MiB.
