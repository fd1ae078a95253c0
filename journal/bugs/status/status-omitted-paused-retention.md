# Status did not say that a gap had paused retention

**Found by** a model that read the fix of [a restore that took retention back](../store/restore-takes-retention-back.md). With a gap left open, the store grew without end, and only the output of `terrace restore` had said why.

**Fix.** `terrace status` and `terrace store status` say so with each such gap. They and the log ask the same function.

**Test.** `TestStatusSaysThatAGapPausesRetention`.
