# A fall in a sum's last digit was taken for a reset

**Found by** the authors of the [rule for ties](../../decisions/sums-on-a-tie.md), who listed what it does not reach.

**How it showed.** In `rate(sum(x)[5m:1m])`, a sum that reads 1 and then 0.9999999999999999 counts as a restart, and adds its whole value. The order of additions differs between raw and summaries, so they could disagree by that much.

**Fix.** A step whose window has two neighbouring values that differ only in their last digits comes from raw.

**What failed.** We first extended the rule for ties, so that such a fall was no reset on any path. Summaries and raw then always agreed, but `TestSubqueriesAndAt` at once found 12 where Prometheus gives 1,971.
That made raw differ from Prometheus, by far more than a tie does elsewhere, so it was taken out.

Two sums may also be equal in summaries and differ in raw's last digit. [That came later](bug-terms-that-cancel.md).

**Test.** `TestAFallInTheLastDigitOfASumIsNoReset` in `internal/execution/query`.

**Cost.** Those steps need raw.
