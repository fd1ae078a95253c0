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
