# Late fixes of gaps and pages

A model tested eight changes at commit af6c01e1, on real processes, with a real Alertmanager. No sample was lost. Pages were.

## Finds

| | What happens | Promise | In 0.5.0 | Script | Runs |
|---|---|---|---|---|---|
| 1 | A padded probe mutes sound engines for good, and a page is then lost. | R3 | **No** | `pages/padded-probe-mutes-sound-engines.py` | 3 of 3 |
| 2 | A late page is lost if another alert with the same expression and start was taken. | R14 | Yes | `pages/late-page-beside-a-taken-one.py twin`, and `routed` | 4 of 4 |
| 3 | A cut-off engine keeps its groups while the other's link is flaky. | R3 | Yes | `pages/routed-variants.py flakypager` | 2 of 2 |
| 4 | Two late incidents page once if the resolve between them is lost. | R14 | Yes | `pages/late-page-in-an-outage.py two` | 2 of 2 |
| 5 | `TerraceRawStoreDown` gets no resolve once a slow clock is corrected. | R4, loosely | It never paged | `pages/slow-clock-variants.py back` | 3 of 3, one as `noagg` |

Each passes with `control`, but for 3, which passes as `pager`.

**1. From the fix of 32.30.** A proxy before Alertmanager refuses bodies of over 8 KiB. One storm meets that limit, and ends.
`delivery.go` pads each probe to the failed size, until a request as large passes. None ever does, so both engines count as mute. Their probes still failed 5 minutes later, and status showed no problem.
One engine then really lost Alertmanager. It kept its groups, and its alert did not page in 100 s. On 0.5.0 the other engine paged. Any limit under 16 KiB should do the same.

**2. The rest of 32.31.** A late host's incident is found while Alertmanager is away for 40 s. `takings.go` knows a taken alert by its link and start alone.
So a punctual host with the same incident stands for the late one. So does a rule with the same expression that is routed to another Alertmanager. The page never comes.

**3. The rest of 32.30.** There are two routed Alertmanagers. One engine loses the pager's, which also refuses one request in three of the other engine.
`deliversBetterThan` needs 10 s with no failure, so no group moves. 5 of 8 alerts had not paged after 90 s.

**4. Beside 32.31.** Alertmanager is away for about 55 s from just after the first page. `advanceReplays` waits for a page to be taken, but not for a resolve.
So Alertmanager takes the second incident for the first. The pager sees one incident.

**5. With the fix of 32.26.** The store returns, and the engine's clock jumps 10 minutes to the right time. The page lapsed 223 s later. With a right clock it is resolved in 10 s.
The likely cause is that `wake` drops the built-in group, and its mirrored alert seems expired by the new clock.

## A price of 31.25

An agent that the store does not know returns after `clear-gap`, with samples of an earlier lost epoch. It now opens no gap. All 1.5 million samples came back.
Meanwhile 10 and 12 answers in two runs had only a part of them, with no warning. 0.5.0 gave 503 in one run. It gives the same partial answers if the samples are of the gap's own epoch.
The decision's entry does not list this among its costs. The script is `gaps/unknown-agent-returns-after-the-clear.py`.

## What held

| Fix | What was tried |
|---|---|
| 31.25 | Seven seeds made 110 returns to older and newer snapshots of a folder, with 1 or 4 logs, and cleared the gaps each time. Three mixed in 0.5.0, and three had clocks 5 minutes off. Each loss had an open gap in every log, and no sample was lost. Two earlier runs with wrong clocks ended because the script did not expect writes to wait for a stopped agent. |
| 31.23 | The new binary backed up running and stopped stores of 0.4.0, 0.4.1, 0.5.0 and its own. The store's release, 0.5.0 and the new one each restored and served them. |
| 31.17 | An agent with 128 MiB resent all from a full disk, in five runs: long series, many series, churn, and a disk that filled before the kill. 0.5.0 resent nothing in the first case. |
| 32.31 | A late page came once after a lost request with a kill, and after both engines' restart. So it did in an outage of Alertmanager with a kill, a roll or an edit, and in one of 5 minutes. |
| 32.30 | The modes `pager`, `flaky` and `large` paged all 8 alerts. |
| 32.26 | No firing alert was resolved by a slow engine, with the store up, down or returning, or with a second engine. |
| 32.32 | Only the finder's script was run. The rule showed as failing after 76 s, and the next rule paged after 75 s. |
| 33.17 | In three folds, 2,798 answers at five steps all came from summaries, and were within their bounds. |

## The test in b37949de

It is as strict. Its assertions are the same, and `Close` writes no release and no manifest. It passed 200 runs.
With the owner left running, 1,800 runs all had one gap and salvaged the record. Only the cause differed, in 220. That test no longer reaches this path.

## Leads

- 31.25 was not tried in a bucket, with several raw nodes, with recorded series or with an export.
- A return to before a gap and then forward again, with a clock that is hours off, was not tried. The decision's entry admits that it can hide a loss.
- 32.26 trusts the header `Date`. A proxy whose clock is ahead would lengthen firing alerts while the store is down, and so hold back a dead man's switch.
- Two engines that have each lost a different set of Alertmanagers both keep their groups, by reading.
- 32.32 may never reach the middle times while both the newest and the oldest fail slowly.
