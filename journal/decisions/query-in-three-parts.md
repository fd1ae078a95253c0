# The query package in three parts

## The problem

A model's review of fa30e3c4 counted 132 methods of `query.request`, in 38 files. Of the package's 56 files, 55 formed one cycle of
references. There were five routes to raw samples. Twelve methods called each other to choose among them, some recursively, and
swapped the request's fleet, scope, expression and leaves as they went. The raw nodes were reached through `askAgents`.
Every answer passes through this code, and the next changes to rules, gaps and outages all had to edit it.

Safety also rested on type assertions. Fourteen optional interfaces were found that way, and one was checked at compile time.
A view whose `Gaps` method drifted would have lost its warnings without a sign.

## Options

| Option | Outcome |
|---|---|
| A receiver for each stage, in one package | Rejected [before](names-and-states.md): summaries call raw for missing steps, and raw calls the same evaluation to finish a query. |
| The same, with the evaluation as a third part below both | Chosen. That removes the cycle, and the compiler now keeps it out. |
| One large mandatory interface for summaries and views | Not built. Each test's fake would need a dozen empty methods. Only `Gaps` bears on safety in every view, so it joined `View`, and `role/engine/interfaces.go` asserts the rest. |
| A route returns the steps that it leaves, and the next in the list takes them | Not built. Steps too old for the agents must go to the store first, so that its refusal spares the agents, and undecided steps must skip the raw nodes. A fleet's evaluation names those routes itself, in two lines. |

## The result

| | Before | After |
|---|---|---|
| Methods of `request` | 132 | 41 |
| Lines without tests: `query`, `eval`, `raw` | 7,901 | 3,983, 2,477 and 1,921 |
| Places that swap a request's fields and put them back | 3 helpers | 0 |

It is longer, by the imports, the comments on exported names, and the types that now carry what was passed in the request.

Deleted: the hidden flag `--query-all-agents`, `resolve.go`, which evaluated single groups of a sketch on the agents and ran
only under that flag, and what only they used: the kernels' set of open series, `Leaf.Only`, and the splitting of a query that
already has leaves. Tests reach the agents with another list of routes, `querytest.AgentsFirst`.

`pull.Room.GatherSome` now fails a child that gives another number of results than it was asked for. With too few, the merge
ended without that child's part and without an error. No failure is known to have come from that.

## What differs

No value, time, bound or gap of an answer. Three details do:

- Prometheus's notices travel with each result. Those of an evaluation that was thrown away no longer stay in the answer.
- Once a read has met `ErrReplaced`, the request starts again even if a later read failed otherwise. Before, the last failure decided.
- `stats` include the calls to a few agents that then gave way to the raw nodes.

## How it was checked

The existing tests of the package, the engine and the API, Prometheus's conformance scripts on every route, and the simulation.
Two tests lost what only the flag did: resolving one group alone, and asking all agents for one host when the store refuses.
