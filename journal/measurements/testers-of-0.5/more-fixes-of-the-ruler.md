# an earlier tester, on 6e565540 (load about 250; logs/ has the last run of each name)

## Finds
1. **36.1 remains for a sender's metric with a colon (G2).** `old-intruder-writes-a-senders-series.py`. A second-group rule that 0.5.0 admitted goes on after the upgrade: the series reads 99, 5, 99, 5, and status does not name it. 2 of 2; control 0 of 1. 0.5.0 has it. Cause: `intrudersOf` looks only at names and other owners, and 0.5.0's rules do not yield. **d7c19a7d is the mend; I have not run it.**
2. **32.8 remains by two triggers (R3).** `routed-variants.py flaky|large`. 5 of 8 alerts had not paged after 90 s, and status had no problem. Each: 2 of 2, control 0 of 1, 0.5.0 1 of 1. Documented in af2ec3d6, not fixed.
   - `flaky`: an engine loses the pager while the tickets' Alertmanager fails one request in 3 for all. The healthy engine's Proven (1) is not above its Reached (1).
   - `large`: its link passes empty posts and loses those with alerts. Each probe ends the run of failures.
3. **A late page is lost if Alertmanager is unreachable for 40 s from the backlog (R14).** `late-page-variants.py amdown`. The incident was over, and Alertmanager was up during it. No page in 125 s. 2 of 2; control 0 of 1; 0.5.0 1 of 1. One lost request is survived. Likely cause, not traced: the replay goes on to its resolve though no page was delivered.
4. **Regression: a rule whose raw requests break off shows as ok, and delays its group's next page, for 105 s.** `failing-rule-shows-ok.py`. 2 of 2; 0.5.0 75 s (2 of 2); control pages in 15 s. The script's limit of 100 s only separates the two. In late-page-variants.py the rule still showed ok after 115 s (4 of 4; 0.5.0 err). Likely cause, not traced: 32.2's further instant queries, each with its retries. I know of no promise with a number for this.

## Held (one run each)
- The own scripts of 32.1, 32.2 (three), 32.5 (and `full`), 32.7, 32.8 (two), 32.14, 36.1, 31.7 and 36.4. I ran neither their controls nor 0.5.0 on them.
- 32.1: hindered-mend-variants.py `slow` (15 queries held), `broken` (44 broken off, and a kill). 32.5: large-group-restarts.py.
- 32.2, 32.7, 32.14: late-page-variants.py `labelset`, `nokill`, `failing` (0.5.0 loses that page), `both`, `edit`, `inflight`, `lost`; takeover-alone.py; takeover-beside-a-paused-engine.py.
- 32.8: `pager`. 36.1: text-forms.py (14 forms). 0.5.0's intruders on `up` and another team's series stop, the rest run, and a rollback is refused.
- 31.7: certs-variants.py (11 commands on 0.5.0's certificates). 36.4: port-variants.py (13 settings, agents only).

## Changed tests (read, not run)
- ...AnotherDefaultInterval...: rightly replaced, and stricter.
- ...ExportsDrafts...Bounded: looser (345 for 264), but it follows 32.16's new rule, is still exact, and checks the team's count. Accepted.
- TestWhichLosses...: rightly replaced. The old input is kept, with the opposite expectation, which is 32.13's change. R9's "a gap given up" must be reworded.
- `isOverQuota`, `roundEvery`: off by default, harmless.
- TestHindered..., markers after the lookback: sound, as no query can see them.
- TestHindered..., markers of a renamed group: **too wide.** It drops all that group's markers at all times on both sides, so a missing or false one passes. Drop only those at a rename.
- TestHindered..., last 10 minutes: **weaker than notes say.** It ends all the hindrances of queries (the limit on steps, slow ranges, the refusal in a gap), not just the one in 7 that fails. The test then no longer shows that mends finish under a lasting limit on steps or slow ranges, and it was changed after seeds failed (rule 5). Lifting only the random failures may be fair; I did not see the failing seeds. The stories TestASlowMend... and TestTimesThatCannotBeEvaluated... cover part of it. Not as strict.
- trial's judge: **wider than the fixer's notes says, and than 0.5.0's.** `Fail` and `CutOff` hold nodes of every role (history/play_test.go:91, soak/faults_test.go:75), so a killed agent excuses the warning on every engine. 5247439b renamed and documented that, and did not narrow it.

## Leads
- Arrears with a new empty disk, or beside 0.5.0 engines. A 0.5.0 intruder on a name that another owner has removed. Many failing rules in one group (find 4 may add up).
