# A rule read an approximate point (32.6)

**Found by** a model that tested release 0.5.0.

**How it showed.** A median of exactly 1 was recorded as 0.9946. The alert `>= 1` never paged, and `< 1` paged falsely.

**Cause.** A stored point has no error bound, and its readers took it for exact.

**Fix.** If any version of any rule reads a recording rule, an answer with an error above 0 is asked for again from raw samples.
The study would have left the points from before a reader's install approximate. They are mended as far back as the reader looks, and an alert mends them itself before it changes.

**Set aside.** A stored bound needs a new format, and intervals in every reader and export. An exact check only before a change cannot work, since 0.9946 never shows that `>= 1` should fire.

**Tests.** `exact_test.go`. The seeded test blurs quantiles that summaries may give.

**Cost.** Such a rule reads raw samples at each evaluation and each mend, and fails visibly if that is over the limits. Rules that only dashboards read stay on sketches.
