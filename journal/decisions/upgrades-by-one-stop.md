# Upgrades take one stop

**Problem.** Bringing back split summaries replaced the calls by which panes travel: `agent/panes2`, `aggregator/panes2` and three of the engines'.
`TestEnginesGoBackAfterTheUpgrade` then failed with a 404, though no answer was wrong. By the code, a rolling upgrade would also send every query to raw,
and have stand-ins read the store for each agent that had yet to be upgraded. The log store will end mixed clusters anyway.

## Options

| Option | For | Against |
|---|---|---|
| Serve both sets of calls | Upgrades roll | Two numberings of parts in every tier, for one release. 144 lines in 65 files already named an old release, and several known wrong answers began with "an agent runs an earlier release". |
| Stop, upgrade and start | No node meets another release | Writes wait in senders' queues, and dashboards are down meanwhile |

We took the second. The first was not built.

## Keeping the test as strict

The rolling test recorded every write and answer while nodes were replaced, and judged the record. The new one does the same across the stop,
from each of the three releases, in four situations: a steady plan, a rollout that the stop cuts short, an install right after the start, and Cortex.
Senders keep sending throughout, and nodes start in a seeded order, since an operator does not control which machine is back first.

All 12 passed, with no acknowledged sample lost, in 113 s at six at a time.

## Split summaries under the history checker

The checker gained the faults of mergers, saved panes and moving copies, and a cluster whose summaries are split.
With seed 1 and only those faults, for 7 minutes: 42 faults, 30,995 right answers, none wrong, and none of 5,012,709 samples lost.
89 requests failed and 266 were refused, each within a fault that excuses it. Eight episodes did not fit in the time.
