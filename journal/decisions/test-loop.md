# A quick plain run, and CI's cores shared out

**Problem.** `go test ./...` last took 29 minutes on two cores, and CI took 1,629 of its 1,800 seconds. CI had refused two of four
submissions, and kept no times or logs to say why. A review also found that CI never ran the race detector, that cached passes could be
stale, and that Prometheus's conformance scripts skipped the raw nodes.

All figures are from four cores of a 32-core Xeon whose other cores were busy. **The new schedule was not timed on 32 cores when it was
written.** It was checked with stubs for `go`, and its parts were run on four cores.

## The plain run

The time was not in a few tests. The packages of `internal` took about 1,250 s in all, on shared cores. The simulation took 230 s, the budgets 198,
the HA pairs 155 and conformance 122. The tests of `test/system/cluster` mostly wait for the real clock, and on two cores only two run at once.

| Option | Verdict |
|---|---|
| Skip whole packages | It leaves a newcomer's run with no test of the main job. Used only for the browser, which needs Chromium anyway. |
| Raise `-parallel` for the tests that wait | The README's command has no flags, and twelve clusters on two cores would be less steady. |
| Run the first seeds of seeded tests, and skip tests of more than a few seconds | Chosen. The cut was at about 4 s for unit tests, 2.5 s for the simulation's stories, and 5.5 s on real processes. A few tests of the main job were kept. |

About 180 tests moved, and the run then passed in 9 min 2 s, with 952 core-seconds. That is with the dependencies compiled. A first run on a new
machine also compiles those, which was not timed. Four more tests moved afterwards. CI runs every test and seed that it ran before.

The price is that a plain pass says less, and that the race detector does not see the tests that moved.

## Stale passes

`go test` reuses a result unless a file or variable that the test read has changed. It records those only from `m.Run` on, and only in the test's own process.

- The review named three suites that built the binary in a subprocess. The remedy in `test/system/cluster` could not be copied to two of them, since they built in `TestMain`.
- That remedy had a hole too: it did not look at `test/fleet`, from which `terrace-fleet` is built.
- The simulation, the history checker and the imports read `TERRACE_TEST_LONG` before their tests began. So a long run could be answered with the result of a plain one. This was found by reading.

`rig.Build` and package `longtest` are now the one way to do each. The store's suite was seen to be cached, and to run again once `role/store` was touched.
One hole remains: a test marked with `xfail.Always` runs in a child process, so what only it reads is not recorded. CI passes `-count=1`, and depends on none of this.

## The race detector

It found no race in `./internal/...`. The first try had all seeds, and was stopped: at about ten times the cost, it would have needed over 10,000 core-seconds.
The plain tests take 2,090, and the slowest packages about 200 each, mostly on one core.

One test failed, because it times a query by the real clock. It and its twin are now long tests, so CI runs them with the same limits and without the detector.
The rest passed at the lowest priority on four cores, so the stage first ran in the background, beside the other tests. That was a wrong guess.
On 32 cores, at a load of over 200, two packages were starved for long enough that a probe fired, and their fakes did not expect one. The stage now runs before the other tests, at full priority.

## Conformance on raw nodes

A real store needs the clock of `testing/synctest` to be safe from a busy machine, and Prometheus's suite starts subtests, which a bubble forbids.
A bubble for each of 23,268 queries would start as many stores. So one store lives in a goroutine of its own, until a script loads other samples.

Raw nodes evaluated 19,828 of the 23,048 answers, and every value was right. Four cases expect the hint "not a counter reset" on a histogram.
The store does not keep that hint, and no API shows it, so the harness adds it and counts those cases.

## Cores for the real-time clusters

Four stages ran in turn on an idle machine: two of the history checker, the upgrades and the ledger. Each left most cores idle while it built, booted
and waited for its last cluster. Within a stage, up to nine clusters competed.

| Option | Verdict |
|---|---|
| Run the stages together, as they are | Over twenty clusters would compete. [That has failed before](../measurements/history-checker-on-the-log.md#overload). |
| A control group with an equal weight for each cluster | It would let a cluster use idle cores, but CI cannot count on being allowed to make one. Not tried. |
| A fixed part of the machine for each stage | Simple, but a stage that ends leaves its part idle. |
| Groups of four cores, which a cluster takes by locking a file | Chosen. It works across processes and network namespaces, and a crash frees the group. |

A cluster of the history checker used about one core. At its peak, in a restore, it used 2.5 over five seconds, with its clients and MinIO. An upgrade under load peaked at 2.4.
Both passed on one group, with their slowest answers at 0.5 s. So four cores leave room, and at most eight clusters run where nine did. Groups of three would allow ten, and were not tried.

A cluster takes its first fault before it waits for cores. Otherwise those that started early would play all the faults, which is another workload.
Clients and MinIO are not confined. The ledger's clients work as fast as they can, so that whole stage is confined to eight cores, where it had all 32.
The clusters of the stages `tests` and `scale` have no cores of their own: the first are too many, and the second take ten cores or more.

The builds of other systems, the linter and `go vet` now overlap too. The history checker's altered binary is compiled with them, since it changes package `time` and so compiles everything again.

## Wrong guesses

- `go test -json` makes every test verbose, and the simulation then logs every node. It now tells that from `-v`.
- A careless edit dropped an import from the source that the altered binary adds to Go's library. Only the history checker compiled that, so `go vet` passed. The stage `builds` now shows such a fault in the first minutes.
- Merging four launchers was expected to save 400 lines. They shared only the start of a process and the wait for it, and with `rig.Server` the code is 37 lines longer. Their sites and clusters are still apart.

## The schedule on 32 cores

One run of 7ac009f1, with other work on the machine for its first ten minutes. The history checker failed on [a deadlock](newest-pane-first.md#a-deadlock-that-it-brought), and so took longer than it should.

    peers           passed in    0 s, from    0 s to    0 s
    vet             passed in   19 s, from    0 s to   19 s
    lint            passed in   32 s, from    0 s to   32 s
    builds          passed in   49 s, from    0 s to   49 s
    clockless       passed in  271 s, from   49 s to  320 s
    race            passed in  274 s, from   49 s to  323 s
    simulations     passed in  236 s, from  323 s to  559 s
    planted         passed in  298 s, from  320 s to  618 s
    tests           passed in  321 s, from  323 s to  644 s
    scale           passed in  120 s, from  644 s to  764 s
    ledger          passed in  144 s, from  764 s to  908 s
    upgrade         passed in  640 s, from  764 s to 1404 s
    history         FAILED in  747 s, from  764 s to 1511 s
    history_folder  FAILED in  754 s, from  764 s to 1518 s
