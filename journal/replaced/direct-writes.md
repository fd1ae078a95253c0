**Replaced.** This entry is about a mechanism that is gone. Its subject: markers, claims, leases, etcd, Cortex and the embedded store.

# Writes that had no agent

## The problem

Summaries learn of a write from its agent's marker, and of a source from its agent's claim. A host that wrote straight to Cortex, or history that was
loaded before the cluster existed, had neither. `sum(m)` was 100 from summaries and 200 from raw, with error 0. The documentation called this a
rule for operators. A rule that nothing checks gives wrong answers.

## Options

| Option | Cost | Verdict |
|---|---|---|
| Read the whole store and compare it with the agents | An audit of one host is 242 ms of Cortex's time, half for its last 10 minutes. All 40,000 every 5 minutes is 16 cores for that half, through one controller. | Over the budget of a tenth of 150 cores. Kept as a slow sample. |
| Have the store report direct writes | Exact, and free | Only the embedded store could. A fleet's store would still need another way, so it was not built. |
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
- The first design released `@direct`'s claim as soon as an agent claimed the source. A host that sends both ways would then have been wrong until its next audit.
  The claim now ends when the agent's count matches the store's.
- A test expected a source with one late direct sample to stay with its stand-in. It went back to its agent in seconds, rightly: the new epoch makes the agent refill.

## What is left

The audit is a sample. At 40,000 hosts a direct write to a source that an agent also writes is found in about 6 hours if it goes on, and may be missed if it was brief.
Closing that needs digests from the store, which Cortex does not compute. Firewall the store's write path to the agents and controllers.

## The audit took an agent past its memory

The agent's half of the audit first counted through `Select`, which holds every series of the source. With 250,000 series that was 76 to 78 MB of live heap, and two tests
of the budget failed with agents at 130 to 152 MiB, where 112 are allowed. They failed only when an audit fell within the test, so it first looked like noise from the new scheduler's
extra slots. A heap profile at the peak named it. Counting one series at a time brought the same tests to 67 and 79 MiB.

The marking of strays' history that is described here [missed writes](bug-direct-writes-missed.md), and has been replaced. The embedded store now does report them.
