# Rules were not mended for all that they read (32.9)

**Found by** two models testing rules.

**How it showed.** Points stayed wrong after late samples in rules with `info()`, `smoothed`, a window such as `[2*15m]`, or a selector with no metric's name.

**Cause.** The list of selectors lacked the one that `info` implies. The reach was taken before durations were worked out, and had no part ahead.
A rule counted as reading itself though its sum drops the label that it selects by.

**Fix.** [One analysis](../../decisions/one-analysis-of-a-rule.md) gives all of those.

**Tests.** `TestARuleIsMendedForAllThatItReads`, `TestAnyRuleEqualsPrometheusOnTheFinalSamples`, `TestNoSampleOutsideTheInputsAffectsAResult`.

**Cost.** Each sample makes a smoothed rule's times of the 5 minutes before it stale. An alert on a smoothed selector does not wait for the sample after its time.
