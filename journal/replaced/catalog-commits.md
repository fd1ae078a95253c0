**Replaced.** This entry is about a mechanism that is gone. Its subject: markers, claims, leases, etcd, Cortex and the embedded store.

# The catalog changes by one compare-and-swap, in batches

## The problem

40,000 agents may enrol within two minutes. Each change needs a position above the last, a commit, and a marker in the
raw store before its reply. The rules also have to run in a simulation with no etcd.

## The design

Every transaction is conditional on one key that every transaction writes. So a change is a pure function of a
whole state, leadership is only a hint, and there is no lease to get wrong. The price is that commits are serial, so
the leader batches them: one batch has one position, and callers share one marker. Records are per member and per
source, so a commit's size does not grow with the fleet. A change edits the live state, is encoded, and is undone;
the state moves on only through the watch. That kept the rules free of a second, overlaid set of indexes.

`BenchmarkFleetEnrols`, which `test/scale` has since replaced, on 8 threads of a busy machine, with only the constants in `commit.go` changed:

| Batching | 40,000 agents enrol and claim | Markers |
|---|---|---|
| At most two edits a commit | Stopped, unfinished, after 170 s | |
| Whatever is waiting | 9.8 s | 400 |
| The same, with 10 ms between batches | 8.1 s, 10.1 s | 243, 262 |

The gap makes no difference to speed that these runs can show. It stays because it caps commits and markers at
100 a second.

## Clocks

- Expiry first looked like a comparison of a marker's time with the clock. But an agent with a slow clock writes
  markers that look old, and a leader with a fast one sees everyone as silent. Either would release the claim of an agent
  that still acknowledges writes, and its source would later drop out of the sums. So the cluster keeps an age, summed
  from monotonic clocks, and silence means no *new* marker while the age grew.
- A position never falls, and the raw store refuses one over 10 minutes ahead. One commit by a clock that is a day
  fast would stop enrolment for a day. So positions follow the median of the replicas' clocks.

## A release can arrive after the claim that followed it

Calls are hedged and retried, so a release that timed out can still be applied after the agent has claimed again.
A claim that is repeated records the agent's position, and a release counts only from a later one.

## Growth that a measurement cannot see

The pane that overflowed may be hours old, and measuring again then gives the same plan for ever. So when the successor
overflows too, its queries are declared larger. The first try added half to both the fleet's and the agent's
reservation. The planner hands out all spare memory as room to grow, so the agent's figure was 81,178 groups against
the engine's 3,285, and a query that needed 10% more went to raw. Adding half to the fleet's alone also did, on top of the
planner's own 25%. Declaring one group more than was reserved is enough.
