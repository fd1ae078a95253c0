# Random rules, edits and faults beside Prometheus

`TestRandomRulesEditsAndFaultsBesidePrometheus` runs one to three rulers and Prometheus's rule manager on a fake clock, over stores in memory.
The manager loads, reloads and evaluates, but at the rulers' times, since its own would leave no point to compare. A seed takes about a second.
Hosts never stall in it, so the holding of alerts is left to other tests.

It found these bugs, besides [two in the fix of 4.11](a-cut-off-engine-reopened-alerts.md).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| In 2 of 300 seeds, a recorded series stayed for a lookback after an edit. | A new runner learns what to end by evaluating the last time again, with the new expression. | It also evaluates the last three former ones, which costs those queries at each takeover. | `TestASeriesThatAnEditDropsDuringATakeoverIsEnded` |
| In 1 of 300, a cut-off engine's `TerraceRawStoreDown` was left to expire. | The engine that ran the built-in group no longer read the mirror. | It always does. | `TestTheBuiltInAlertOfACutOffEngineIsResolvedWhenItReturns` |

One more seed edited a rule while the only engine was down, and its series was not ended. A Prometheus that was down would do the same, so the manual now says so and the test allows it.
Of the next 400 seeds, two failed by faults of the test: it ran a cycle of groups in another order, and it expected a sample that a 5 s outage of the store had made late.
The second was [a bug](../../replaced/a-short-outage-gave-low-sums.md) after all, and its allowance is gone.
The allowance for an edit with no engine up once covered all rules' points. It now covers only that rule's, and those of the rules that read it.
