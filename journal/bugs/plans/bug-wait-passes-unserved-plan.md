# `terrace wait` and status passed a plan that served nothing

**Found by** the second independent check of the operator's tools.

**How it showed.** `--retention 3d` under a window of 7 days left its query to raw for good. `terrace wait` said that the generation serves, and status listed no problem.

**Cause.** A summary's history begins after what is forgotten, and an empty one counts as whole. It has to, or one such summary would keep a plan from becoming active.

**Fix.** Status names a plan that reaches past the retention, and a summary that serves nothing until some time. `terrace wait` fails if a summary serves nothing for a cause that will not pass: the retention, or too many live strays.

At first it passed over the other causes, so it still succeeded in the 10 minutes after `--abandon-catalog`. It now waits for a summary's first pane, and says when that is due.

**Tests.** `TestWaitAndStatusSayThatALoweredRetentionHasCutAPlan` and `TestWaitOutlastsTheRestAfterAnAbandonedCatalog` in `test/simulation`.

**Cost.** After an abandoned catalog, `terrace wait` takes 10 minutes and the plan's longest window, or times out.
