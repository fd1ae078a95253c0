# Finds: rules, plans and answers, at 5524e0d2

Each script runs the unchanged binaries as separate processes, with a real Alertmanager. They need `TERRACE`, `ALERTMANAGER` and, where they compare, `PROMETHEUS`.
`paging.py` is the harness. Files are in internal/serve/ruler unless a path is given. Causes are by reading.
A wrong clock is made as in 31.8's script, in one child's own copy of the vDSO, which needs Linux on x86-64. "Never" means for the 3 to 4 minutes that a script waits.
**No acknowledged sample was lost, and no answer had a wrong value for its stored samples.**

| # | Promise | What a user sees | Takes | Showed | Control passed |
|---|---|---|---|---|---|
| 1 | R13, R14, R5 | An incident just after a deploy never pages, and nothing pages in its place | Plain use | 3 of 3 | 2 of 2 |
| 2 | R3, R4, R14 | The same after a restart of the only engine, or of the raw node | A restart, and one missed scrape | 3 of 3; `raw` 2 of 2; `fleet` 3 of 3 | 2 of 2; `fleet` 2 of 2 |
| 3 | R13, R2 | One bad sample pages at once, despite `for` | A host that is 3 minutes behind | 3 of 3 | 1 of 1 |
| 4 | R13, R3 | An alert that `ALERTS` holds off pages falsely | A late host, or a restart | 2 of 2; `restart` 2 of 2 | 2 of 2 |
| 5 | R8 | Right recorded points are rewritten by a later version of the rule | An engine starts with a slow clock | 3 of 3 | 1 of 1 |
| 6 | R8 | The same | An install as a controller with a slow clock takes the lead | 3 of 3, in 4 tries | 1 of 1, in 5 tries |
| 7 | R5 | A lost region pages once for each host | An alert `by (instance)` | 2 of 2 | 1 of 1 |
| 8 | A20 | A graph of recorded series halves with no warning | A lost region | 2 of 2 | 1 of 1 |
| 9 | P4, P5 | One owner's `error: 0` sends another's exact query to raw | Plain use | 2 of 2 | 1 of 1 |
| 10 | P4, P6 | A fold sends served edits to raw | Plain use | 3 of 3 | 1 of 1 |
| 11 | R4 | No page for an outage of the store, and firing alerts resolve | An engine starts in it with a slow clock | 2 of 2 | 1 of 1 |
| 12 | R7 | Some groups' mends stop | An engine's clock is set back | 3 of 3 | 1 of 1 |
| 13 | R7 | Late samples are never mended | A raw node's clock is set right while the engine is down | 2 of 2 | 1 of 1 |

## 1. An incident just after a deploy never pages

12 of 24 hosts take no samples for 40 s. 15 s after they are back, one has errors for a minute, with every sample on time. Prometheus pages. Terrace sends nothing, not even `TerraceDataMissing`.
The manual skips times only where "one page of Terrace's own stands for them". Row R3 is about an outage that pages.

- **Cause:** `Ruler.countHosts` (outages.go) opens an outage at 10 s overdue, and `findings` (builtin.go) pages only if it `isLasting`, at 50 s. `overdue.isInOutage` (overdue.go) goes by any outage,
  and `hole.covers` adds the 2 minutes of `recovery`. So those times are `skipped`.
- **Script:** `incident-just-after-a-deploy-never-pages.py`.

## 2. One missed scrape in a restart loses a page

The only engine, or the raw node, is stopped for 20 s, and a host misses 10 s of scrapes. An incident of that host, 30 s after the restart, never pages, though `ALERTS` later shows it. No alert of Terrace's own fires.
With `fleet`, the incident falls in 90 s without the engine, and the alert is on a sum. It is lost because **another** host died meanwhile. In a large fleet one nearly always does, so missed times are not made up.

- **Cause:** `overdue.judgeByLog` (overdue.go) skips for every break. Those of `noEngine` (`Ruler.step`, ruler.go) have no page at all. Those of `wholeStore` (`survey`, peers.go) begin after 10 s, and page only after 55.
- **Script:** `missed-scrape-in-a-restart-loses-a-page.py`, also with `raw` and `fleet`.

## 3. A host that is behind by over the patience defeats `for`

A host sends every 15 s, with a clock that is 3 minutes behind. One sample has errors. `errors > 0` with `for: 90s` pages 5 s later. A Prometheus with the same writes at the same moments never does, and nor do the final samples.
This is not 32.15: the wait is over here, and the manual says that alerts then "do what they would in Prometheus".

- **Cause:** `tracker.walk` (walk.go) goes through all 2 minutes of open times again. By the lookback each now shows the newest sample, and `judgeByLog` counts each, since the hole is past its horizon. So one evaluation passes for the whole `for`.
- **Script:** `host-with-a-slow-clock-defeats-for.py`.

## 4. An alert that `ALERTS` holds off pages falsely

`errors > 0 unless on (host) ALERTS{alertname="Maintenance"}` follows `Maintenance` in its group. If the host is 60 s late, or the engine is stopped for that minute, both page. In Prometheus only `Maintenance` does.

- **Cause:** `group.evaluate` (group.go) stores an alert's late changes by `storeHistories`, after all rules are judged. `mendInputs` (upstream.go) mends only recording rules. So the reader judges its open times on `ALERTS` that lack them.
  With a group for each rule it did not show (1 run).
- **Script:** `alert-that-reads-alerts-pages-falsely.py`, also with `restart`.

## 5. An engine that starts with a slow clock rewrites recorded history

A rule has been edited in the last minutes. The engine restarts 10 minutes behind. It is outvoted at once, and its machine's clock is set right 5 s later. All five earlier points go from 3 to 300, and eight appear from before the rule's first install.

- **Cause:** `Ruler.Install` calls `define` with `env.Now()` before the clock is confirmed. `date` (versions.go) takes each install that seems to lie ahead as made now, and nothing dates them again after the vote. The mends then go by those times.
- **Script:** `engine-that-boots-behind-rewrites-recorded-history.py`.

## 6. A new leader with a slow clock backdates an edit

The leading controller is stopped, and its successor's clock is 45 s behind. An edit that comes just then rewrites the earlier points by the new version. In a trial with 10 minutes, a new rule was recorded 10 minutes back.
It is a race. By the admin API it took 4 tries for 3 runs. By the command, whose start is slow, 5 of 15 tries showed it. After a kill it did not (2 tries).

- **Cause:** `reports.enginesAhead` (internal/role/controller/reports.go) returns 0 while a new leader has no engine's report. `Change.record` (rules/owners.go there) then dates the versions by its own clock.
- **Script:** `new-leader-with-a-slow-clock-backdates-an-edit.py`.

## 7. A lost region pages for each instance

Series have `host` and `instance`, as agents' scrapes do. An alert on low traffic `by (instance)` pages for all 12 hosts of a cut-off region, beside `TerraceDataMissing`. `by (host)` pages for none.
The manual says "No host pages for having gone quiet". It lets alerts "about no one host" begin, and each of these reads just one host.

- **Cause:** `overdue.judge` (overdue.go) takes the alert's source from its labels, `instance=...`, and holds it only if that equals the hole's, `host=...`. Alerts by `pod` or `node` should do the same.
- **Script:** `lost-region-pages-for-each-instance.py`.

## 8. A graph of recorded series does not name a lost region

`sum(host:requests:rate1m)` falls from 240 to 120 with no warning, 0 behind and 0 silent, while `TerraceDataMissing` fires. With the rule's expression written out, it warns. The contract has "every answer that could include them".
In another run, sums of recorded series also had no warning once the hosts counted as silent.

- **Cause:** `Census.outagesAt` (internal/model/census/outage.go) needs a source that is behind or silent on the query's own metrics. A rule writes punctually, and ends its series with markers. Nothing follows a recorded metric to its inputs.
- **Script:** `graph-of-recorded-series-does-not-name-a-lost-region.py`.

## 9. One owner's tight target sends another's query to raw

Among 140 queries is `sum(rate(requests_total{team="a"}[5m]))`, with an exact summary. Another owner installs `sum(rate(requests_total[5m]))` with `error: 0`.
The first then comes from raw, as "the plan has no summary for" it, though `wait` has returned and status has no problem. It was watched for 30 s, and should last until the next fold, up to an hour.

- **Cause:** `request.choices` and `rank` (internal/execution/query/tracks.go) take the target of the small plan's query, to which the request is only akin. They drop the large plan for its stated target of 1%, whatever its summary's real bound.
- **Script:** `tight-target-sends-anothers-query-to-raw.py`.

## 10. A fold sends served edits to raw

While a fold is `partial`, a graph at 15 s of a query in the small plan is `mixed`, with "the summary is being built". `source=summary` gets it whole from the small plan at that moment.
That is 1 to 2 s here. It should last for the whole second pass, which is about 70 s on `compare scaled`, at every fold.

- **Cause:** `rank` puts the large plan first. Its outgoing generation lacks the query, so `tryGenerations` (internal/execution/query/handover.go) fills in from raw and succeeds. `tryTracks` then never tries the small plan.
- **Script:** `fold-sends-served-edits-to-raw.py`.

## 11. An engine with a slow clock pages for no outage of the store

The raw node and the only engine are killed, and the engine returns 10 minutes behind. The controller and the aggregator have the right time. In 270 s `TerraceRawStoreDown` never pages, and a firing alert is resolved.

- **Cause:** only a round votes (`Collector.round`, internal/role/engine/collector/round.go), and that needs the store. `alerting.notify` (alerting.go) dates `EndsAt` by the unconfirmed clock, so each notice has expired when it arrives.
- **Script:** `engine-with-a-slow-clock-pages-for-no-outage.py`.

## 12. A clock that is set back stops mends

An engine's machine is an hour ahead, which is outvoted, and is then set right. 1, 1 and 9 of 30 groups then left late samples unmended. It should last for as long as the step. The metric of lag does grow.

- **Cause:** in `mender.run` (mender.go), `Truncate` drops the monotonic reading of `whole` and `half`. A step during a turn makes the next sleep that much longer.
- **Script:** `clock-set-back-stops-mends.py`.

## 13. A raw node's clock that is set right hides late samples from mends

The raw node is 8 minutes behind, which is allowed. A backlog comes while the engine is down, and the clock is then set right. 21 of 22 sums stay low, and the metric of lag is as in health.

- **Cause:** `Snapshot.ChangedWithin` (internal/storage/samplelog) holds the records' old times against the present clock. `Collector.askStore` allows 2 minutes for that. A takeover by a node with a right clock should do the same.
- **Script:** `raw-clock-set-right-hides-late-samples-from-mends.py`.

# What held

| Check | Scenes | Promises | Result |
|---|---|---|---|
| record/checker, seeds 8101 and 8102, on a folder | 73 faults and plan changes; rules and edits; pairs and a quota in the first, cuts of engines and controllers in the second | W1 to W6, A1 to A10, A14, R7, R10, R14, P4, P5; H1 to H4 in part | No flag. 886,666 samples read back, 4,421 recorded points equal to Prometheus's, 31 of 31 incidents paged. |
| `installs-checker.py`, 5 runs | Four owners at once, with 654 installs, rebuilds, rollbacks and aborts, and 337 waits. Two runs killed and paused controllers and engines, and one stepped clocks. | P3 to P7, P15, R8 | No admitted install was lost or undone. 7,956 answers were right, and 496 recorded times had their own version. Find 10. |
| `shared-queries-checker.py`, 4 runs | Owners' queries on the same metrics, with other matchers, steps, histories and targets | P4, A2, A3 | 2,691 answers met their targets, and all but rankings were held against the store. Finds 9 and 10. |
| `holes-checker.py`, 6 runs | 8 hosts miss scrapes, and pods end with and without markers. Also late hosts, or one of three engines killed, paused or started with a wrong clock. | R3, R13, R14 | 531 of 531 incidents paged with their true start, and no page was false. |
| A clock off by an hour or 3 days, each way, by a step and at a start | The agent, the aggregator, the engine and the raw node in turn, beside rules | W5, W13, A4, R3 | No write got a 400, `as_of` was true, and no alert changed. A slow raw node gives 503, as documented. |
| Intervals of 1 s to 2 minutes, offsets to 5 minutes, chains | A late host, and both engines killed (1 run) | R7, R8 | Every point that was compared was right. |
| Rules on `__replica__` | A kill of the engine (1 run) | H1, R3 | Right |

# Leads

- Finds 1 and 2 also skip the end of a pending alert, so `for` should run across a break in its condition, and page falsely. They should put resolves off by 2 minutes too.
- Find 3 should also come with a backlog that drains slowly, and should cut `keep_firing_for` short.
- Find 6 with a clock that is ahead: the ended version is never mended, and engines date the edit differently after a restart. Find 5 with one over 50 hours ahead drops the ended versions.
- Hosts that are steadily 10 to 50 s late keep an outage open with no page, and `collectClosed` then mends no `ALERTS`.
- Once, an installed query was refused its summary as "not on the grid", while the large plan still had a removed copy with other steps. It may be find 9.
- `quantile_over_time_by` with `error: 0` is raw, and takes another owner's copy with the default target along (once). The manual's "tightest target" may allow that.
- `Collector.ConfirmClock` lets one controller confirm an engine's clock. If they share a machine, `as_of` may be wrong until the first vote.
- Not tried: power cuts, a bucket, the route to all agents, agents with no room, over 100 tokens in flight, installs while the store is down, and anything over 12 minutes.
