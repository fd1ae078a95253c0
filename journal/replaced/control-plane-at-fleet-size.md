**Replaced.** This entry is about a mechanism that is gone. Its subject: runs on the earlier stores and catalog.

# The control plane at 40,000 agents

A full-size run is too dear to debug in, so `test/scale` plays the fleet against three real controllers.
[Figures of the parts](../measurements/figures-of-the-parts.md#controllers) has later figures. Commit fe735a8 has the test before any change.
All figures are from a machine that was busy with other work.

## What bent

| Problem | How it showed | Change | After |
|---|---|---|---|
| Each agent kept its connection for 90 s | At 12,000 agents a replica had 6,200 files and 461 MiB. At 40,000 it would pass a limit of 20,000, and etcd could not open its own. | Agents hang up after 2 s. The port takes 10,000. | At 40,000: 2,400 files, 380 MiB |
| A marker was written under its caller's deadline, in a queue | By reading: the head of the queue has the least time left, so with a slow store every write is cancelled. | A duty writes them, and slow writes overlap. | A stream of claims succeeds through a 3 s store. |
| Merging sizes encoded each HyperLogLog again for every reply | 3.1 s on an aggregator and 5.9 s on the controller, for 84 candidates | Decode once, encode once | 0.2 s and 1.3 s |
| The controller waited 12 s for an aggregator that waited 15 s | By reading: one slow agent lost its aggregator's whole measurement, twice. | One constant, and a note of who was left out | |
| All agents were measured at once | By arithmetic: tens of milliseconds each, 1,000 to a machine | Eight of a shard at a time | Not measured alone. With 1,000 real agents on 8 cores an install took 3.3 s. |
| Followers gave a call 3 s, and agents gave theirs 4 s | With 4 to 8 s calls, summaries served 11 of 39 simulated queries. | Late replies are used, and the wait follows the last call's time. | 40 of 40 |

## Back-pressure

The overload was all 40,000 agents starting in 5 s (`-starts 8000 -claims 4000`), with about 3 cores for the controllers and 2.5 for all the agents.

| Design | Enrolled |
|---|---|
| A replica says "busy" past 1,000 calls a second, and the agent pauses (899a410) | 5,000 after 96 s |
| The agent also pauses after a time-out, and stops hedging | 18,500 after 96 s |
| And a call that spent its time pausing is not sent | All after 89 s |

The first failed because the cost is the handshake, which comes before any refusal. A replica that is behind never sees
1,000 calls a second. In the last run the claims that followed, at 4,000 a second, had not all got through after 100 s.
The played agents were themselves starved there: a 4 s time-out fired up to 28 s late. So it is not known how
a real fleet fares at that rate. A longer pause than 20 s would suit weaker controllers, and would delay every new source after an outage.

## Left alone

- **Deltas of the catalog.** A follower takes the whole 28 kB catalog and up to eight rosters each second while they change:
  32 MB/s for the fleet at worst, for a minute or two. A profile of the controllers is mostly TLS and system calls.
- **Batching.** Commits were never the limit.
- **Engines' memory.** With measured sizes, the simulated dashboard needs 3.1 of a generation's 4.5 GiB on the fullest of 11 or 12
  default engines, and fits on 6. It follows the services more than the hosts: 4,000 hosts need 4 engines, or 3 of 14 GiB.

## Wrong guesses

- *The agents can share the test's process.* Their handshakes held up the followers, and their sockets used up its files,
  so the first run at full size never finished and said nothing about the controller. Each region now has a process.
- *Planning 1,000 panels takes 0.36 s.* It now measures 1.1 s. How much of that is the busy machine is not known.
