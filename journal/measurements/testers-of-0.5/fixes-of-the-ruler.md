# The ruler's fixes

Tested on main from 9fc58fad to cc3f3415, and retried on 44f6b49b. The machine's load was 350 to 850 throughout.

## Finds

| | Script | Promise | Main | Control | 0.5.0 | On 44f6b49b |
|---|---|---|---|---|---|---|
| 1 | team-rule-freezes-after-a-migration | G2, R7 | 2 of 2 | passes (1) | passes (1) | passes (1), but fires after 119 s |
| 2 | ended-series-delays-a-hosts-page | R13, R15 | 3 of 3: 126 s | 22 s (1) | 21 s (1) | passes (1): 21 s |
| 3 | wait-after-a-restore (`offset`) | `terrace wait` | 2 of 2 | passes (1) | returns at once, which is 32.12 | passes (1): 73 s |
| 4 | fleet-alert-with-for-pages-late | R15 | 2 of 2: 222 s | 127 s (1) | 126 s (1) | not rerun; the manual now says 248 s |
| 5 | slow-series-still-do-not-wait (`many`, `hourly`) | R13 | 2 of 2 each | passes (1) | has it (1 each) | not rerun; 940daaf5 changes `hourly`, and only documents `many` |
| 6 | team-changes-a-total-by-other-ways | G1 | 2 of 2 | passes (1) | has it (1) | not rerun; I saw no fix |

1. An admin installs a team's rule beside a Prometheus that records it too, as the manual says. The team's next install, of anything, sets `by_team`,
   and the rule yields (yield.go). Once Prometheus is off, its last value stands for the lookback. The alert on it had not fired after 190 s (0.5.0: 11 s).
   The control fires after 112 s, since alerts now wait for the stopped sender's series.
2. `judgeRevision` took a series that had ended with no marker for one that is behind, and sparse.go finds those for an hour.
3. A group's mark trails by its `query_offset`, and `isPassed` compared it with when the gap was found. With 15m, `wait` failed at 6 minutes and the metric warned, though no point was missing.
4. The cost of 32.15: firing now waits for late hosts, so a fleet's alert pages after `for` plus up to the patience. PROMISES.md R15 says 134 s.
5. 32.10 past the bounds of sparse.go: a sample that is 100 s late gives a false resolve and a false page.
6. 36.12 by other triggers. The check looks only at readers whose own owner records the name. If a sender writes the metric, or a third owner sums it, a team still turns a total of 5 into 1005.

## What held

- checker.py, 6 runs: faults; a restore; both; 0.5.0's raw node, controller and an engine, with engines changing release at each restart; a bucket with a lost region; pairs with a lost region and mixed engines. variant.py makes those.
- page-checker.py, 6 runs: engines, others, edits, mixed engines, a bucket.
- fuzz-expressions.py: 50 unusual rules under late samples (32.3, 32.4, 32.6, 32.9), once plainly and twice after a roll from 0.5.0. So the review mends what 0.5.0 spoiled.
- team-probes.py: none of 15 odd rules wrote another's series (36.2). renames.py: no double or false page.
- wait-after-a-restore.py with failing, limited, removed, hourly and ALERTS-reading groups. `cycle` exits 1 only because points that are written once (R9) do not return.
- bugs/rules: 33 of 34 hold. stuck-edit-never-raises-rollout-stuck passes on 0.5.0 and now has no scene (2 of 2): since fa161413, an install is refused
  while the only aggregator is down. That looks intended, and the script needs an adapted copy.

Not tried on purpose: 32.1, 32.5, 32.8, 36.1's text with several groups, stopping 0.5.0's intruders, `--give-up`, small ceilings, a long history. 32.2, 32.7 and 32.14 had only the checkers.

## Changed tests

The notes listed none. From the diff:

- patience_test.go, `Lasting`: **weaker.** It had to page promptly, and now must be 100 s late. It follows from 32.15, and is find 4.
- patience_test.go, `refusesOldTimes`: rightly changed, since instants now stand in for a range.
- pages_test.go: stricter. Early pages are no longer excused.
- mend_test.go, another default interval: stricter.
- feeds_test.go: skips the new feeds of recorded names, and is as strict on the rest.
- rulegroup's test of pins: replaced by TestEverySeriesOfAResultHasItsShape (I read only its name).

## Leads

- Any owner's reader sends a recorded quantile to raw (32.6), with no fallback if raw refuses. Three small limits did not show it (lead-reader-*.py). Try a window too large for the timeout.
- Since 940daaf5, a team's rule from 0.5.0 never yields, so 36.8 remains for those. Read, not run.
- `advanceReview` drops a window's stale times after three hindered turns, also those that late samples made stale. Read, not run.
