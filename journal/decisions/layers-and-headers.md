# Layers, headers and the tests' folders

**Problem.** The order of packages was a table of 30 rows in the manual, which a test read. The folders did not show it: `protocol` and `storage` imported each other, and so did five other pairs.

| Option | Why, or why not |
|---|---|
| Keep the table | It was true, and nobody could remember it. |
| Put interfaces between the folders | Not built. It would add code to hide what was only a wrong address. |
| Move the packages that lay in the wrong folder | Taken. Four moves were enough, with no change of code. |

| Package | Was in | Is in | Why |
|---|---|---|---|
| `wire` | `protocol` | `platform` | It is transport and error codes, which storage uses too. |
| `summary` | `execution` | `model` | It is the type that protocols carry and engines store. |
| `fragment` | `planning` | `execution` | Engines cut each query with it, and the planner only predicts them. |
| `launch` | `platform` | The top | It starts and upgrades everything else. |

`test/` has `system`, `faults`, `fleet` and `support`. The move broke one nested module, whose name still had its old folder. Only the full CI builds it.

## Side effects in headers

541 headers of `if` and `switch` outside tests began with a statement that declared nothing, and 89 in tests. A program moved each to its own line, which cannot change what the code does.
Nine were in an `else if`, and needed a block. `if err := f(); err != nil` stays, as in the code that we take for a model. The layout test now refuses the rest. It does not see a call with an effect inside the condition itself.

## Two cores

The README's `go test ./...` had grown past what two cores can do: the simulation took 820 core-seconds, shares the cores with another package, and met the limit of ten minutes.
No assertion failed. A plain run now has 5 seeds for 30, and leaves out ten long stories, which makes 284 core-seconds. CI and the planted bugs run all of it, as before.

## A refusal that took over 30 s

The history checker cut an owner off from its bucket, and two queries got no reply in 30 s. Such an owner is silent but for an error now and then, and an error counted as an answer.
A query that had waited 20 s for a takeover then found the silence again from the start, behind a probe whose result no longer counted: 16 s more. It is now refused when its wait ends, and no request joins such a probe.
