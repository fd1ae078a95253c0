# Old cases, run again

The scripts of users' cases and of earlier bugs [last ran on the new log store](old-bugs-on-the-log.md). Since then the agent's evaluator and the raw query path
were replaced, and plans gained owners. To catch regressions, 183 of the 240 ran again at bd4daec9. They drive real processes, here with a store in a folder with one log.
They had 3 to 8 cores of a machine at a load of 19 to over 120.

**None found a wrong answer, or a lost sample without a warning.**

| Set | Run | Hold |
|---|---|---|
| Users' cases | 40 | 40 |
| Stress from the field | 37 | 35 |
| Outages, teams and unplanned queries | 18 | 18 |
| Numbered bugs | 88 | 84 |

Remote Write's content negotiation failed last time, and now holds.

## The six that do not hold

| Case | What happened | Judgement |
|---|---|---|
| An agent of 1,200 sources, each named in 15 kB, is paused. | The cluster passed our cap of 4,000 MiB. With lower ceilings, an aggregator took 1,078 MiB of its 320, and `count(up)` left summaries. | An open bug, and no regression: 8b12857 took 1,128 MiB. |
| A backup from before the upgrade is put back. | The cluster starts only with the `--replace-store` that it names, and then has every sample. | As last time, and in the changelog |
| Two scripts offer another value for a sample that a restore has lost. | It wins, and answers warn. | Limit A, as last time |
| A restore's warning should clear itself. | It stays until an admin clears it. | A promise that has ended |
| A rollout over a slow link must log no "does not answer". | It logged two, and refused no query. | The script's match is too wide. In a second run both lines were about the store, as the cluster started. |

A stand-in compiles its sources' names into patterns, which no account is charged for. One call's 2 MiB of names keep 103 MiB, as `TestSelectorsOfLongNamesTakeLittleMemory` shows.
The read already names its sources to the store, so the likely fix is to leave the patterns out. It was not tried: it changes every stand-in's read, for names that no real host has.

## What the adapted copies change

- Controllers take no `--cluster`, limits answer 400, and blocks come in by `terrace import`.
- A raw node needs 256 MiB, and two scripts gave it 128.
- A store whose disk is full stays ready, so the script of a failed sync waits for a refused write. None of 44,000 acknowledged samples was missing after a remount.
- Scripts of restores ask with `draw=true`. Unchanged, they take the gap's 2 minutes of refusals for a right answer, or give up.
- Two scripts that accepted a warning now demand the samples. After each of ten flipped bits in segments and manifests, all 200 were there within about a minute.

**The random queries no longer tested what they were written for.** They compared the agents' evaluator with the store, through unplanned queries. Those now go to the raw nodes, and none of 1,771 reached an agent.
A copy installs its queries under three owners, adds late samples, pauses agents, and also writes to a Prometheus server. Over eight seeds:

| Comparison | Requests | Differ |
|---|---|---|
| The usual answer with `source=store`'s | 7,676: 4,385 from summaries, 111 mixed, 2,739 raw, and 441 errors both ways | 1 |
| `source=store`'s with Prometheus's | 7,410 | 0 |

The one is a `stdvar` of three values near 1e9, which read 0.001682621 for 0.001682617. That fits limit D: adding three such values in another order moves Welford's result by 2.4 parts in a million at the median, and this is 2.0.

## Passes that say little

- The cascade of 250,000 groups on one agent holds because its plan is refused. It is predicted to need 0.59 cores, where 0.5 are allowed.
- With 48 clients sending patterns of 5,000 alternatives, agents, aggregators and engines kept their ceilings. But 164 of the 192 queries got errors, and no answer came from the agents.

## Not run

| Scripts | What they try |
|---|---|
| 23 | Cortex. Some gave their input to Terrace's store last time. |
| 9 | Access, certificates and fairness between clients |
| 16 | Mechanisms that are gone: controllers' disks and votes, claims, markers, rings and mixed releases |
| 6 | Faults that need a new set-up: three in the merging of blocks, a held-back write at the series limit, a rival value during resending, and a count of reads for retired hosts |
| 3 | Long or heavy runs: a backfill that ages for 2 hours, 300 graphs of native histograms at once, and late samples of a metric that no query reads |

Most ran once in their final form, so a rare race may have been missed. The adapted faults were not tried on a release that has their bug.
