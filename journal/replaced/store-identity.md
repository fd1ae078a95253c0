**Replaced.** This entry is about a mechanism that is gone. Its subject: markers, claims, leases, etcd, Cortex and the embedded store.

# Knowing the raw store

## The problem

Three faults had one cause: a node believed whatever answered at `--raw-url`.

- `terrace up`, resumed without the flag, began an empty store and acknowledged writes into it.
- Cortex with native histograms off answers 200 and drops them. With `query_ingesters_within` at 13 hours it keeps a late sample and hides it.
- Plans reached back 32 days in a store that kept 15. `sum(increase(c[30d]))` was 2,592,000 from summaries and 1,317,112 from raw.

## When to check the identity

The controller stamps the store with a random identity, as a marker. A read of it costs Cortex 6 to 8 ms.

| Option | Cores at 40,000 agents, by arithmetic | Gap |
|---|---|---|
| With each write | 19 | None |
| At start | 0 | A store that restarts on an empty volume |
| Each minute | 4.7 | A minute of acknowledged writes |
| The controller alone watches | 0.05 | Agents do not poll it, and one agent may have the wrong address |
| After each new connection, and every 10 minutes | 0.5 for each ring that an agent uses | A swap behind a proxy that fails no request: up to 10 minutes |

The last was built. A process cannot be swapped under an open connection. The check follows the answer, since a swap could fall between an earlier check and the request.
A routine check that cannot be made lets the call through, or a slow read path would stop the fleet's writes every 10 minutes.

The identity is in the marker's writer and not in its value. So replicas that race at the first start need no agreement before they stamp, and a ring's place fits in too.
That closed an older hole: a node given one ring of several took it for the whole store.

**A young Cortex is stamped again without asking.** It syncs its log late, so a loss of power in a new cluster can take the stamp with everything else. Refusing then would turn a fault
that agents can mend in full into a call for an operator. After 3 hours the stamp is in a block. The embedded store syncs, and gets no such allowance.

## Probing settings

Reading the store's configuration was the first idea. Each store has its own endpoint and names, and per-tenant overrides hide behind both. Writing a sample and reading it back asks the real question.
A probe by the controller alone misses a setting that changes later, and an agent whose write and read addresses differ. So the read-back lives in the client, on users' own samples, and the
controller's probe is three writes through that client. It must read only the sample's own time: a read that runs to the present asks the ingesters, and finds what a query of yesterday would not.

A store that answers 400 to a kind of sample passes, because the sender is told.

## Retention

Cutting raw reads off at the retention would make answers independent of when the store deletes. It would also hide a year of data from anyone whose Cortex keeps that long and who has not set
`--raw-retention`. Since no plan may reach past the retention, only raw answers there, and a notice is enough.

Raising the retention is the less obvious case. Agents keep what a plan needs, so they still have samples that the store has deleted. Those times are left to raw, through `Forgotten`.
For Cortex the figure is the operator's word: nothing measures it.

## What went wrong

The check for lost writes refuses reads while a loss is open, and at first refused the read of the stamp too. An empty store was then reported as one that had lost its latest writes, with the wrong remedy.
The stamp is now read first.
