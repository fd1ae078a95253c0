# Names that say what they do, and a request in stages

The part on the request is replaced by [query-in-three-parts.md](query-in-three-parts.md).

## The problem

A review of 8b12857 found the code compressed, and not simple. One verb named many acts: `settle` dropped old records in
the engine, rewrote an expression for ties, applied refusals to a write, and failed jobs that were over budget.
Metaphors had to be decoded: a convoy of flights landed, and a judge held a trial on evidence. And a batch and a request were
each one mutable struct that many files wrote. Nothing in this entry changes behaviour, a format or a name that users see.

## The batch

It no longer exists. The agent's write path was replaced when the log became the only authority. `Agent.write` is about 25 lines
that pass values from step to step, with no retry: the store's client has those. Giving it states would have added code, so
only its names changed.

## The request

This half was still true.

| | Before | After |
|---|---|---|
| Fields of `request`, besides the `Answerer` and the `Request` | 24 | 13, four of which are small types |
| Fields that several files assign, once the request is made | 9 | 0 |
| Loops that try the summaries again | 2, nested, in two files | 1, in retry.go |

The types are `trackChoice`, `boundQuery`, `scope` and `retryState`. The comment on `request` lists the stages. Other files
change a type only through its methods. That is a convention, which the compiler does not check. Every stage still adds to `answer`.

Three larger changes were considered, and not built:

- **One loop for all four reasons to start again.** Two remain outside retry.go. An eviction from the store's queue also serves
  look-ups, which have no request, and it keeps the deadline and what is known of silent nodes. A restart after summaries
  come back renews both. One loop would need a flag for each difference, or would change behaviour.
- **Return "replaced" and "wait longer" in the error, and keep no state.** During a handover two generations are tried, and
  only one error survives. The flag that the other try set must still count.
- **A separate receiver for each stage.** Evaluation from summaries calls the raw path for missing steps, and the raw path
  uses the same evaluation to finish a query. Each would have needed a pointer to the other.

## Names

584 declarations were renamed, all but one unexported. The table counts the functions, methods, types, fields, constants and
package variables of `internal/`, without tests, whose names contain a word.

| Word | Before | After | Now, for example |
|---|---|---|---|
| settle | 31 | 3 | `expireLandings`, `ApplyTieRule`, `applyRefusals`, `enforceBudget` |
| recall | 10 | 1 | `answerFromCache`, `attachMemos`, `lookUp` |
| doubt | 26 | 6 | `markUnconfirmed`, `undecideResets`, `watchAggregator` |
| tally | 22 | 6 | `sampleStats`, `activeCounts`, `medianOffset` |
| patience | 29 | 8 | `hedgeDelay`, `fetchIdleTimeout` |
| flight, convoy | 12 | 3 | `paneFetch`, `bundleFetch`, `cacheFetch` |
| keeper | 8 | 2 | `logManager` |
| roster | 5 | 0 | `sourceTable` |
| most, least or fewest, as a prefix | 92 | 19 | `max`, `min` |

Older entries of this journal use the old words:

| Package | Old and new |
|---|---|
| role/agent | refill: backfill; mend: resend; allowance: `cpuBudget`; ask and grant: `requirement` and `availability` |
| role/aggregator | shelf: `shardArchive`; crowd: `hedgeGroup`; errand: `progressCall`; hint: `sourceWriter` |
| role/engine | touch: `markStale`; land: `publish`; a clock's opinion: offset |
| role/store | tenure: `ownership`; heir: successor; standing: `useEvidence` |
| role/controller | groundwork: `planInputs`; habit: `queryUsage`; replica: `catalogCopy`; survey: `clusterView` |
| execution/query | question: `fleetQuery`; chase: `latePanes`; holders: `onlySources`, since a holder is an engine |
| storage/samplelog | judge: `appender`; trial: `transaction`; evidence: `existingSamples`; breach: `limitViolation` |
| planning/planner | kept: `chosen`; keeping: `agentDiskUse`; tenant: `smallQuery` |

Exported fields kept their names, because CBOR encodes most of them by name. So `Cut`, `Edition`, `Stamp` and `Mending`
remain, and so do the types that share those names. Renaming only the types would have given one idea two words.

## Method

A throwaway program on `go/packages` applied a table of renames, in about 20 seconds for the whole tree. It then checked the
types again, and wrote nothing unless every identifier still resolved to the same declaration. It also reported each method that
would leave or join an interface: the query package finds its optional interfaces by type assertions, which would fail silently.

`TestEveryBugHasItsPlace` checks only the text that a planted bug replaces, and old names were in the replacements too.
Building only the edited packages, with each bug as an overlay, checks those in under a minute. The full runs then caught all
107 planted bugs: 76 in the cluster's simulation, and 31 in the log's.

## Statements, comments and repeats

These counts are for the five roles, the controller's rules, model/summary, execution/query, samplelog, objectlog and the planner.

- Statements that assign three or more values went from 125 to 35. The loops that decode samples were left alone.
- 137 comments were rewritten. Most said "returns those of" or "is that of", and left the noun to the reader.
  Each of these packages but the planner and the rules now names the files to read first.
- Nine long functions had parts taken out. Functions of over 60 lines went only from 11 to 9, since split statements add lines.
  The planner's `loadAs` still has 137: about twenty intermediate sizes flow through it, so any cut needs a type of its own.
- A search for repeats of six lines found one literal repeat between files, the joining of spans. It is now `pane.Spans.Coarsen`.
  Reading found two more: `Answer.release` was `releaseFrom`, and the result cache checked one limit twice.
- `deadcode` found two functions that nothing called. Both are deleted.

## A second pass: the hardest functions

The first pass chose functions by eye. This one ranked them with golangci-lint's `gocognit` and `funlen`.
The counts are for `cmd/` and `internal/`, without tests.

| | Before | After |
|---|---|---|
| Highest cognitive complexity | 39 | 30 |
| Functions over 30 | 15 | 0 |
| Functions over 25 | 38 | 25 |
| Functions over 20 | 88 | 76 |
| Functions of over 70 lines, without comments | 6 | 0 |
| Lines of over 170 characters | 93 | 35, of which 20 are flags' help in struct tags |

`loadAs` got the type that it needed. `estimate` holds the sizes that pass between six steps, and says which step sets each.
`Local.Processes` and `replanWhenNeeded` were cured the same way: their closures and loop variables became `localCluster` and
`replanner`. `Table.Sketches` is now `Cells`, and a CBOR tag keeps the old name on the wire.

The linter now refuses a complexity over 30 outside `_test.go` files, with no `nolint`. That took five more splits in
`test/fleet`. A limit of 25 was not tried: about ten of the 25 functions above it are loops over samples or cells, and each would need
its own benchmark on a quiet machine. The score is only a guide. Naming the parts of a long condition can raise it, as it did for
`readVariable` (25 to 27).

How we know that nothing changed:

- `terrace plan check --json` gave the same bytes before and after for 96 cases: 20 public dashboards and rule files and 12 single
  queries of declared sizes, each on three topologies. Eleven are refusals, and six move sketches up to aggregators or engines.
- `BenchmarkPlan` allocates the same. It took 24 to 32 core-seconds before and 20 to 31 after, in five alternate runs on an
  overloaded machine, which can show only a large loss.
- Remote Write's decoder gained one call for each series. With the new binary always second, the median ratios of 100 pairs of
  `BenchmarkReceive` were 1.02 and 1.07, for versions 1.0 and 2.0. In random order, 150 pairs gave 0.99 and 1.02.

One test panicked along the way: `TestHeavyGraphsFromSummariesHoldUpNoPlannedQuery`. It did so on the old code too, in 17 of 40
runs alone, and in 26 of 40 on the new. Its fake summaries ignored the error of a cancelled evaluation. They now return it, and 400 runs pass.
