# A fold sent served edits to raw samples (33.17)

**Found by** a model that tested the plans of 0.5.0. While a fold had only its first pass, an edit's graph at 15 s said "the summary is being built", and read raw samples. The small plan had every pane.

**Cause.** Of two plans that have a query, the large one went first. Its active generation lacked the fine steps, and its outgoing one lacked the query. Raw samples filled in, so the small plan was never tried.

**Fix.** The small plan goes first for fine steps, while the large one's outgoing generation does not reach as far. The order still depends on the request and the catalog alone.

**Test.** `TestTheSmallPlanServesTheFineStepsOfAnEditWhileItIsFoldedIn` failed before the fix. In the finder's script 92 of 153 refreshes read raw samples on 0.5.0, and none of 178 after the fix.

**Cost.** During a fold, such a request is bound to one more plan.
