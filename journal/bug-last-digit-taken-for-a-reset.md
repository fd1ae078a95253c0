# A fall in a sum's last digit was taken for a reset

**Found by** the authors of the [rule for ties](sums-on-a-tie.md), who listed what it does not reach.

**How it showed.** In `rate(sum(x)[5m:1m])`, a sum that reads 1 and then 0.9999999999999999 counts as a restart, and adds its whole value. The order of additions differs between raw and summaries, so they could disagree by that much.

**Fix.** A step whose window has two neighbouring values that differ only in their last digits comes from raw.

**What failed.** We first extended the rule for ties, so that such a fall was no reset on any path. Summaries and raw then always agreed, but `TestSubqueriesAndAt` at once found 12 where Prometheus gives 1,971.
That made raw differ from Prometheus, by far more than a tie does elsewhere, so it was taken out.

**What is left.** Two sums may be equal in summaries and differ in raw's last digit. Sending those to raw would send every idle counter there.
Terms that cancel inside one sum, as in `sum(x) > 0` over 0.1, 0.2 and -0.3, can also fall either way. A tie there depends on the magnitudes summed, which no pane carries.
In both cases the answer is Prometheus's for sums within 1e-9 of those magnitudes, which is the definition of exact. So it is wherever the rule makes a raw answer differ from a Prometheus server's.

**Test.** `TestAFallInTheLastDigitOfASumIsNoReset` in `internal/execution/query`. `TestTermsThatCancelFallTheSameWayOnEveryPath` in `internal/planning/planner` is marked as expected to fail.

**Cost.** Those steps need raw.
