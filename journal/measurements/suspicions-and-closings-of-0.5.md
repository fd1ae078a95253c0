# Three suspicions of 0.4.1, and the reports that were closed without a fix

This replaces 8.7, "suspicions that nobody has traced". Each now has an id of its own.

## Late histograms were missing once (3.15): not reproduced

In one run with kills and a damaged agent, 3 of 1,895 answers lacked late histograms despite their `as_of`. Reading found no cause.
Neither the simulation nor the history checker wrote a native histogram, so `TestLateHistogramsOutlastKillsAndDamage` now does: late, with kills, damage and rebuilds. It judges each point by `as_of`, and it caught a planted bug.

| Code | Answers | Wrong |
|---|---|---|
| 0.4.1, 84 seeds, 32 of them on real folders | 112,000 | 0 |
| 0.4.0, where it was seen | 66,891 | 0 |

A fault of that day's checker is possible, but unproved.

## An old generation answered (8.8): it has a cause

An engine that starts on an old disk serves its saved catalog until a controller answers. With controllers out of reach, one answered from generation 1 after 8.
The points were right, since rounds repair the panes of any plan. The original run's data is gone, so its cause may differ.
Having the store confirm a saved catalog was tried. It broke the engine's tests, and took right answers off summaries. `oldcatalog_test.go` in the simulation has the story.

## 27 of 16,000 fuzzed answers differed (22.3): very likely ties

That run's data was not found. Of 5,425 new fuzzed answers, 240 differed from Prometheus's, all from the store too. Of those, 238 agreed once `topk` or `bottomk` kept every series.
In one, Prometheus differed from itself. The last was `changes` of a quantile of sums, which fits limit D. Nobody checked that each swapped member tied.

## Closed

| Id | Report | Why it is closed |
|---|---|---|
| 2.12 | On several machines, a backup from before the upgrade starts only with `--replace-store`. | Limit B. A trial upgrade of a copy looks the same, and must be refused. |
| 22.4 | `absent_over_time` is answered where Prometheus fails. | Reproduced. Prometheus fails at inner steps that no outer step reads. The page on PromQL says so. |
| 22.5 | `promtool push` gets a 400 with Remote Write 2.0. | Reproduced. It sends a body of 1.0, so the 400 is right. |
| 22.7 | Going back to 0.4.0 loses what an agent had no room for. | Only that release could mend it. The page on upgrades says so. |
| 22.10 | A large resend outlasts the promised 5 minutes. | No time can be promised for any amount. The manual gives [a rate](../bugs/store/resend-shows-half-a-scrape.md). |
| 22.11 | `terrace wait` takes 2 minutes after a gap, or waits for a dead agent. | Intended: until then the store may lack acknowledged writes. |

## A small join beside 4,000 sources got 503 (22.12): not reproduced

Neither the query nor the refusal's text was kept. Four joins over 3 hosts were asked as instants and as graphs, before and after their install, on a real cluster with one agent and 4,000 other sources.

| The other sources | Answers | Not 200 | Slowest |
|---|---|---|---|
| All on time | 5,112 | 0 | 95 ms |
| Half stop, and a quarter are 3 minutes late | 11,384 | 0 | 157 ms |

The values were not checked. The report stays open, with no test that shows it.

## A write took 22 s to get its 503 (22.13): a slow bucket explains it

An agent waits 15 s for the store, and [five requests' time more](../bugs/store/slow-bucket-refused-installs-and-queries.md) if the bucket has lately been slow. That is intended, but the limits did not say it, and now do.
In `TestAWriteWaitsLongerForItsRefusalOnlyIfTheBucketWasSlow`, a bucket that stops gives a refusal after 15 s, and after 22 s if its requests took 1.4 s before.
That pace was chosen to fit. The original run's is not known, so its cause may differ.

## Two seeds did not end in 15 minutes (22.14): slow counts, and no hang

`TestANodeOf256MiBKeepsEveryShapeThatItTakes` ran once, four seeds at a time, on 4 cores that other tests shared. After 15 minutes nine seeds had ended with no failure, and the run was stopped.
The other three had done their writes and their restart. They were counting their batches, with one query over 50 hours for each of up to 100.

| Seed | Counts answered | Mean time | Failed |
|---|---|---|---|
| 2 | 56 | 7.8 s | 0 |
| 4 | 55 | 11.1 s | 25 |
| 11 | 61 | 11.0 s | 14 |

Their nodes had about half a core each. One more count was sent to each by hand, and was refused for memory. So the time goes into the test's check, and writes were not stuck.
Why one count takes seconds of processor was not traced, and those three seeds were not seen to end.
