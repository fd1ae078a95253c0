# The journal

Each entry records a problem, what was tried with its numbers, and why one way was chosen. Failures and wrong guesses are
kept. An entry describes the code of its day, so its names and paths may be gone. [The manual](../docs/README.md) describes today's.

Release 0.4.0 made one log the only authority, in place of an embedded TSDB or Cortex, etcd, and the agents' disks. Entries
call that *the switch*.

| Where | What it has |
|---|---|
| [The bugs of 0.5.0](bugs-of-0.5.md) | The state, test and cost of each |
| [The round of 0.5.0](round-of-0.5.md) | Each target beside what was measured, and the state of each bug |
| [The ledger of 0.4.0](bugs-of-0.4.md) | What each bug's number means, and its state at release 0.4.1 |
| [Design decisions](decisions/README.md) | Why the design is as it is |
| [Measurements and checks](measurements/README.md) | Speed, cost, fleets and checks of the promises |
| Bugs | [answers](bugs/answers/README.md), [exports](bugs/exports/README.md), [overload](bugs/overload/README.md), [pairs](bugs/pairs/README.md), [plans](bugs/plans/README.md), [rules](bugs/rules/README.md), [security](bugs/security/README.md), [status](bugs/status/README.md), [store](bugs/store/README.md), [tests](bugs/tests/README.md), [writes](bugs/writes/README.md) |
| [Replaced mechanisms](replaced/README.md) | What is gone, and why. Each such entry says so in its first line. |
| [Unmerged work](unmerged) | Designs that are yet to be built, and those that were built and not taken, as patches |

## Read these first

1. [Panes are pulled, and revisions are positions in the raw store](decisions/pull-not-push.md): why a failover needs no leases and cannot count twice. Its markers have since become records of a log.
2. [Fencing a log in a bucket](decisions/object-log.md): how one owner writes a log, with no consensus protocol.
3. [Rounds read the log](decisions/rounds-from-the-log.md): how an engine learns what has changed.
4. [The agent as a cache of the log](decisions/agent-as-a-cache.md): when an agent's own samples may be trusted.
5. [Every replica of an HA pair is stored, and a read chooses](decisions/ha-pairs-merged-when-read.md): what replaced a mechanism that fixes did not mend.
6. [Carrying error bounds through a query](decisions/bounds-above-leaves.md): where an answer's error comes from.
7. [Searching for a plan](decisions/plan-search.md): how summaries are chosen.
8. [Owners, and a small plan beside the large one](decisions/small-and-large-plans.md): why an edit builds only itself.
9. [Making the simulation replay](decisions/simulation.md): how whole clusters are tested under seeded faults.
10. [What was left in a dashboard's p99](measurements/dashboard-p99.md): where the time of the main figure goes.
11. [Mending recorded points](decisions/mending-recorded-points.md) and [one rule for missing data](decisions/one-rule-for-missing-data.md): what replaced thirty special cases in the ruler.
