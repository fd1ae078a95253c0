**Replaced.** This entry is about a mechanism that is gone. Its subject: markers, claims, leases, etcd, Cortex and the embedded store.

# Many small rings of Cortex

## The problem

Five million samples a second need about 45 Cortex machines. Cortex spreads one host's series over all of a ring's ingesters, so each
scrape makes 45 calls of 100 samples, and each read 45 more. That is 150,000 calls a second for writes, and 30,000 for audits.

| Ring, with tracking of active series off | Cores for a million samples a second | A read of markers |
|---|---|---|
| 3 | 27 to 33 | 7 ms |
| 6 | 33 to 42 | |
| 45 | 73 | 46 ms |
| 3, with requests of 100 samples | 75 | |

The 45 processes were nearly idle, which overstates a call, and half of their time was gossip, which had to be subtracted.
So the last row makes the same small calls on three busy ones. It has an HTTP request for every three calls, so it overstates too.
Both put a call near 1 ms on this virtual machine. One ring would then need about as many cores as the 45 machines have.
All runs shared a heavily loaded machine, and repeats differ by a quarter.

## Options

1. **Shard by metric name.** Reads of a host still reach all, and one histogram is most of the series.
2. **Many tenants, each shuffled onto three ingesters.** One cluster, but random shards load machines unevenly, gossip stays, and reads across hosts need federation.
3. **A ring for each region, and reads from all.** No hashing, but a host that moves has its series in two, and conflicts between them go unseen.
4. **Independent rings, with series placed by a hash of the host.** Chosen. Only this one was built.

The price is that rings cannot be added later, and that a node with the wrong list would silently miss samples. Stamps guard against the second.
Markers go by their writer's name, since a reader must find them from that alone, so they seldom share a ring with their samples.

## Settings

| Tried | Result |
|---|---|
| No tracking of active series | It was 13% of the profile. Kept. With other changes, a ring of 6 went from 46 cores to 33. |
| A compressed log | 12.2 bytes a sample became 7.3, and 173 a series 33. Kept. |
| Remote Write 2.0 | 30 cores against 27, and a quarter more garbage. Cortex converts it to 1.0. |
| Huge pages, since the profile is mostly cache misses | 41.9 cores before and 42.6 after. A wrong guess. |
| No compression between distributor and ingester; pools of workers | Not told apart from noise. Left at the defaults. |
| `use_stream_push` | Not run. Its client takes the end of a stream for success, which would acknowledge samples that no ingester has. |

## Failing over

A node keeps to one address, in an order of its own. A call that gets an answer is not repeated elsewhere, since a 503 may mean that all are overloaded.
At first a frozen machine cost each of its clients a whole timeout, 20 s for a write. Now a call that has waited 2 s sends one ping, and moves only if that gets nothing.
