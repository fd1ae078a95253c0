# An alert missed the late beginning of one that holds it off (32.22)

**Found by** a model that tested release 0.5.0.

**How it showed.** `errors > 0 unless on (host) ALERTS{alertname="Maintenance"}` paged if its host was a minute late, or if the engine was stopped for that minute. Prometheus did not.

**Cause.** An alert's late changes were stored after all rules of its group had been judged. So a later rule judged its open times on `ALERTS` that lacked them.

**Fix.** Before a rule is judged, the late changes of the earlier rules that it reads are stored. A group tells its readers that it has finished only after it has stored all of its own.

**Test.** `TestAnAlertThatAnotherHoldsOffSeesItsLateBeginning`.

**Cost.** One more write in such a group, and its readers wait for it.

**Left, by reading.** Between evaluations, two groups look at their waiting alerts independently. So a reader in another group could see a backlog a few seconds before the rule that holds it off.
