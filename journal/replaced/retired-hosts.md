**Replaced.** This entry is about a mechanism that is gone. Its subject: markers, claims, leases, etcd, Cortex and the embedded store.

# A host that is gone keeps its claims, and stops costing

**Problem.** A retired host was called, and read for, in every round for 102 hours. A host that came back at another address stayed on a stand-in for 51.
When its sources at last left the rosters, the catalog recorded the time, and no pane could reach back to it. Under steady churn that time is always
53 hours ago, so a new `[30d]` summary was ready and served nothing for 28 days.

The root is that a dead agent looks like one that is cut off or suspended. Both of those acknowledge writes without the controller.

## Giving a moved host an owner

Only the last option was built.

| Option | Why not |
|---|---|
| Expire the old claim sooner | A machine that wakes with its clock unchanged writes under a claim that is gone. See [cloned agents](cloned-agents.md). |
| A fence in the raw store, which an agent reads after each write | A read for every write of 40,000 agents. |
| The same, read only after a gap by the store's `Date` header | It trusts the clocks of the store's machines, and cannot fence an agent of the first release. |
| Leave the claim, and record the old member's newest marker beside it | Chosen. |

The other writer gets a new epoch, so it refills after that marker was stored. Rounds read the old member's markers anyway, and the aggregator uses a stand-in as soon as
one is later. The controller's timing decides only the cost. Agents needed no change. `Owner` stays empty, so an older aggregator sees a shared source and is right.

The price is a refill at each change, and one more when the old claim expires. A member that has come back once must therefore be silent for 20 minutes, which a running agent never is
while it holds claims. In the simulation, an aggregator that ignores the later marker gives a wrong answer at once (`TestADormantWriterWakes`).

## What a silent host costs

Forty hosts were stopped beside one live one, on loopback with the embedded store. Reads of the raw store were counted at a proxy, for each host and minute. One run each.

| Windows | Build | Markers | Samples |
|---|---|---|---|
| 5m, 1h and 24h, which have not passed | 786a945 | 6.0 | 2.0 |
| | Now | 0.2 | 2.0 |
| 1m and 2m, which have | 786a945 | 6.0 | 0.5 |
| | Now | 0.1 | 0.0 |

The first pair was counted for 4 minutes and the second for 2. One host then returned at another port with an empty disk. After 200 s its agent summarised it, and at 786a945 it was still on a stand-in.

- **Markers** must be read in every round while a claim is held. Reads that come together were already joined for Cortex, but the aggregator's queue let only 32 through at a time.
  A joined read has one start, so it takes writers that stopped in the same hour. With churn spread over 51 hours an aggregator makes up to 51 reads a round, however many hosts it has lost. That was not measured.
- **Samples.** One look-up a round moves back the time after which the store has none, doubling its age. Panes past it are blank. The markers' spans would have been free, but need not cover samples from before the claim.
  Whole bundles are skipped or none, because an evaluated half could show a write that the blank half lacks.
- **Windows that have not passed** are still evaluated every 2 minutes. Looking further ahead needs a cache that keeps panes for more than 3 minutes, and one that is too small would make every round evaluate it all.

## Keeping retired sources

| Option | Why not |
|---|---|
| Keep the claims for the store's 35 days | At 5% churn a day, cursors name 2.7 times as many members, and an agent is asked about every pod of the last month. |
| Put sources back in the rosters when a longer plan is staged | An engine could pull that plan's panes before it has the new roster. |
| Drop the claims as before, and keep the source with the time of its end | Chosen. It is in no cursor and no round. A stand-in reads it only for panes that reach that time. |

Three cases are still read from raw: sources that 786a945 forgot, those past 1,000 in a shard, and an abandoned catalog. Listing the store's sources would find the last again,
but the new catalog uses epochs a second time, so an agent could vouch for a copy that lacks another's writes. The answer's reason now says so, in place of "try again shortly".

Samples may be written straight to the store under a retired source's name, at times after its end that no plan reaches yet. The audit finds those once a longer plan is installed, as it does for an owned source.

## Losses

An agent that is gone cannot confirm a [loss](lost-writes.md), and reads waited 5 minutes for it. An agent trusts its claims for an hour without a marker, and must then enrol.
So the leader watches the markers of late members by its monotonic clock, and records those that have neither written nor enrolled for 80 minutes. A loss after that does not wait for them.
The first version excused them wholly. But Cortex can lose late samples of 4 hours before, so for that long they still cause a warning. An agent that died within the last 90 minutes still costs the full wait.
