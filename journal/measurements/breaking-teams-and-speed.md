# Trying to break the work on teams and speed

**Problem.** Owners, rules, quotas, queries on raw nodes, sparse summaries, a new evaluator and compact writes came together, and only their authors had tested them.

**Method.** A model that wrote none of them drove `terrace up` on one overloaded machine, on a folder and on MinIO, with builds from bd4686d6 to e43c1548.
Its Python scripts share no code with Terrace, and are not in the repository. Faults were SIGKILL, SIGTERM, pauses of up to 20 s, and wiped disks.

## Finds

| Find | Evidence | State |
|---|---|---|
| A healthy HA pair counts twice, with no warning, if its target has two or three intervals and all are 90 s or more. | 5 of about 450 random healthy pairs. At 2m and 1h, `sum_over_time` gave 124 for 120. At 2m, 15m and 30m it gave 24 for 16. Some cases differ from run to run. Pairs that missed one sample showed 31 for 24, and 6 for 8. | Still there at 054cc966. See [slow pairs](../decisions/slow-pairs-and-holes.md). |
| An edit missed its error target if the large plan had the query with a looser one. | A target of 1% got a bound of 4.3% and a real error of 3.9%, after `terrace wait`. | Fixed in 7ff8b42f, and checked again |
| A team at its quota could not store its alerts' state. | A firing alert went back to pending when its engine restarted. | Fixed in 4b9c5df3, and checked again |
| After a restore no rule runs for 2 minutes, and no alert says so. Points recorded since the backup are gone. | A dead target paged after 124 and 131 s. | Now [in the manual](../../docs/tasks/alert.md) |
| A warning counted a source once for each time that it left a metric. | "36 of 12 sources fell silent together" | Fixed in 5bfd5cfb, and checked again |
| `sources_behind` plus `sources_silent` can pass the number of sources. | Two queries over many metrics, on hosts that keep leaving some unended. Presumably a source counts in both. | Still there at 054cc966 |

To see the first, write 6 hours of two series with one `cluster` label. One has a sample every 120 s, at offsets of 103.606 s on replica `a` and 53.467 s on `b`.
The other has one every hour, at 1,370.481 s and 1,124.279 s. Count the first over 4 hours.

## Promises that held

| Promise | Oracle | Checked |
|---|---|---|
| An acknowledged sample is stored unchanged, and a repeat gets a 2xx. | What was written | 2,612,342 samples and 1,064 repeats, in nine soaks with 223 faults and 5 restores |
| An answer is within its bound, and reflects each write acknowledged before `as_of`. | `source=store`, asked at once | 68,919 answers with 16 million points in those soaks, beside 298 installs. 47,628 were from summaries, and 2,040 used agents. |
| The same, when a host gains a metric up to a day late, by any agent or none. | Sums worked out by the script | 6,378 graphs of 23 hours, with 634 late writes, 52 faults and 25 installs |
| A query on the raw nodes is exact, and fails where Prometheus does. | `source=store` | 22,378 requests of random expressions on three logs. 18,448 were split, and 2,728 failed both ways. |
| Wide, filtered and rounded answers keep their bound through any engine. | `source=store` | 237 answers on up to 5,000 groups, through four engines |
| A scrape is stored whole, with the labels of its configuration. So is a relabelled write. | Each value names its series and page. | 236,850 scraped and 2,128 relabelled samples, with 24 reloads and 26 faults |
| An export shows the last install. A failed command changes nothing. `terrace wait` means served, and no edit takes another owner's query from summaries. | Each owner's own record | 451 commands by six racing owners, with 14 faults of the leader. 1,706 queries after a wait, and 17,493 probes. |
| A rollback brings back each owner's lost install. | The export before the restore | One restore, and two in a row with engines and controllers killed |
| No limit refuses an active series or a repeat. | The status | 598 writes at four kinds of full limit, through restarts and a restore |
| Missing hosts begin and resolve no alert. | A mock Alertmanager, with TLS and a bucket | 12 of 30 hosts stopped for 13 minutes, while all engines, aggregators and raw nodes were killed in turn. `TerraceDataMissing` fired after 78 s. |
| A restore resolves no alert, and stops no rule for good. | The same | Three restores: under running nodes, after a stop, and with an engine wiped afterwards |
| Bad OTLP points get a 400, and the good ones are kept. | Reading back | 18 odd requests, each sent twice |

**A dead target paged in 13 to 28 s,** with a median of 21 s over ten targets. Scrapes and rules were 15 s apart, with no `for`. The script wrote `up` itself.

A soak ran for 7 to 15 minutes, and two had no faults. Its 18 steady hosts had resets, staleness markers, NaN, infinities, ragged times, churn, series that change between floats and histograms,
backlogs, and writes that were cut off and sent again. Steps that a write after `as_of` could reach were not judged. Nor were 518 answers that warned of a gap in the 130 s after a restore.
Another 7,350 comparisons had a side refused or unreachable. All but about 50 were in the two soaks with restores, whose first 2 minutes refuse by design. Their times were not checked one by one.

**The soak can fail.** With a planted bug, in which sheets ignore late samples, it found 499 wrong answers in 2 minutes.

## Wrong guesses

- The first two soaks made no direct write. They lacked `?direct=true`, got a 403, and fell back to an agent. Only the counts of statuses showed it.
- The caches looked riskiest: sheets, continuations and kept panes. Nothing was found there. The two worst new bugs needed no fault in the data's path, only two features together: error targets with two plans, and alerts with quotas.

## Not tried

- Cut-off networks, wrong clocks, power cuts, full disks, and nodes that are short of memory.
- Runs of over 15 minutes. None was aimed at a log's cut into blocks, or at the expiry of `auto`. Soaks drew unplanned queries, but did not check which of them `auto` took.
- Several regions, partitioned summaries, plans that do not fit, and more than 5 agents in a soak.
- Remote Write 2.0, Remote Read, and how far a quota is passed. Native histograms were compared by their counts, and through `histogram_quantile` and the like.
- A real Alertmanager, and the restore of a folder.
