# Three ways in which a restore still goes wrong

**Found by** the independent check of the fixes for lost writes. Each showed in one run, and its control passed. The causes are from reading. **No fix has been tried.**

| How it showed | Cause | Test, in `test/known/restores` |
|---|---|---|
| An agent was restored with the store. Answers had 5 of 20 acknowledged samples, and no warning. | An agent knows an old disk only by its markers in the store, which went back too. So it signs a whole receipt. | `agent-restored-with-store-signs-whole.py` |
| History was loaded while no controller ran, and the store restarted. After a later restore raw had none of it, and summaries all. | The store counts direct writes for the controller only in memory. | `direct-write-forgotten-at-restart.py` |
| After a restore, a second value replaced an acknowledged sample that was stamped 2 minutes ahead. | The gate for writes takes a sample's timestamp for its earliest arrival. | `rival-replaces-early-sample.py` |
