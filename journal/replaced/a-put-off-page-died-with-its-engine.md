# A page that was put off died with its engine (the rest of 11.1)

Replaced in 0.5.0 by [one rule for missing data](../decisions/one-rule-for-missing-data.md).

**Found by** the model that made the first fix.

**How it showed.** An engine restarted while a page waited for a late `up`. The condition had ended, and nothing paged.

**Cause.** The wait was only in memory.

**Fix.** It is stored with the evaluation, as series of `terrace:rule:note`, and read with the state of alerts.

**Tried or set aside.** Never putting off a page would be simpler, but a lost region would then page for each host.

**Test.** `TestAPageThatIsPutOffOutlivesItsEngine`.

**Cost.** Two series for each such page, and one more read when a group moves. A full quota may refuse them.
