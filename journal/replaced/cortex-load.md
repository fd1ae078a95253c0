**Replaced.** This entry is about a mechanism that is gone. Its subject: markers, claims, leases, etcd, Cortex and the embedded store.

# A slow Cortex must get less load

## The problem

At 4,000 agents Cortex served more reads than writes, and collapsed. A proxy counted the requests of 100 agents to four Cortex processes.
Steady state was harmless. Trouble was not: every retry read first, and once a sender's queue was a minute old, every write read twice.
A read of one host costs Cortex about twice what its write does, so falling behind made each write five times as dear.

| Requests of 100 agents | Before | After |
|---|---|---|
| Start | 100 reads of markers | The same |
| First 20 s of writes | 205 reads | 99 look-ups of labels |
| A steady minute | 7 reads, 98 audits, two pushes a scrape | No reads; the rest as before |
| 75 s of 503 | 2,635 requests | 1,012 |
| The 30 s after that | 597 reads | None |
| The 29 s after a hang of 21 s | 201 reads | None |
| All killed and restarted in their first 5 minutes | 1,968 reads, 295 of markers | None, and 199 |

One run of the outage caught 60 agents between samples and marker, and made 2,226 requests. Each attempt tried the marker
three times, which is meant for a store that disagrees about the time. It now does that only after a refusal.

## Late samples

The reads look for a conflicting value, which Cortex would accept. An agent has already checked the write against its own copy, so
what is left is a value that the copy lacks. There are two ways to get one.

*A sample that was refused may be on one replica.* The agent keeps the times of refusals with its holdings, and reads there as before.

*A second agent may have claimed the source*, and an owner is not told. The options:

1. **Widen "live" from a minute to ten.** It weakens the promise, and only moves the cliff.
2. **Learn of owners from the aggregator's rounds.** Free, but seconds old, and the test of a second writer needs no more than that.
3. **Give the owner a lease, and make a second writer wait it out.** A lease longer than a scrape would hold up every replaced machine.
4. **Ask the controller, for each late write.** Chosen. It is one linearizable read with no commit. If it fails, the agent reads Cortex
   as before, and leaves the controller alone for 30 s. If a whole fleet is late, the controller gets one call for each write. That was not measured.

## Enrolment

The probe for a new source's earlier samples came after its claim, within the claim's 4 s. When it timed out, the source was in the roster with
an empty holding: the aggregator stood in, the agent refilled 51 hours of nothing in 17 reads, and the sender's retry probed again.
The probe now comes first and serves the retries, so a slow Cortex delays enrolment and nothing else. It asks for labels only.
With samples, a source that did have history would have exceeded the 256 MiB that a store without streaming may send.

Probing first *always* failed the test of an empty disk, whose writes must not wait for slow reads. A disk that is known to have been lost probes afterwards.

## What stays

- **The audit**, once a minute. The log is cut only every 5 minutes, so a rarer audit would lose nothing, but a loss would show for longer.
  On rings of three it is about 5 cores for 40,000 agents.
- **The read of markers at start.** A name that is new to the controller may have markers from before a catalog was abandoned.
- **Writing a resend.** Skipping whatever the agent's copy holds would make a resend useless after Cortex has lost data.
  Only a repeat of the last batch, within a minute, is answered from memory: the log still guards that one.

## Queries

On separate machines, fleet-wide dashboards without a plan took four Cortex nodes to 96% of their cores, and writes to 13 s.
Cortex can refuse queries when an ingester is busy, but that would refuse stand-ins and audits too, and so send still more queries to raw.
Limits on one read do not bound their sum. So there are limits, and each engine also pays for its wide reads from an allowance of two cores.
The price is an estimate, 50 µs a series, from reads of one host.

With 300 hosts on one ring, no plan, and five dashboard queries a second, Cortex went from 1.4 cores to 4.2, so the estimate is a little low.
The median write took 33 ms before and 33 to 84 ms during. In a run on a busier machine it rose to 650 ms. The node that was asked grew by 3.5 GB.
Of 298 queries 127 were refused, and the median took 11 s: the wait moved from writers to queries. There is no run of this rig without the guards.
